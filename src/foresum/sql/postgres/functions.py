"""The functions and operators that both Postgres and Foresum have.

Each gives Postgres's value, by itself or by a rule, or else is refused. A test holds this list
against a real server's, and tries all of it there.
"""

from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.reading import Reading, Rule, form_of, operands
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place

_SHARED = """
    !~~ !~~* % & && * + - ->> / << <@ >> @ @> ^ ^@ | || ~ ~~ ~~*
    abs acos acosh asin asinh atan atan2 atanh bit_count cbrt ceil ceiling cos cosh cot degrees exp
    factorial floor gcd lcm ln log log10 mod pi pow power radians round sign sin sinh sqrt tan tanh
    trunc
    ascii bit_length char_length character_length chr concat concat_ws format get_bit left length
    lower lpad ltrim md5 octet_length overlay position regexp_matches regexp_replace
    regexp_split_to_array repeat replace reverse right rpad rtrim set_bit sha256 split_part
    starts_with string_to_array strpos substr substring to_hex translate upper
    age date date_part date_trunc isfinite make_date make_time make_timestamp make_timestamptz
    timezone to_timestamp
    array_append array_cat array_length array_position array_prepend array_to_json array_to_string
    cardinality generate_series json_array_length json_extract_path json_extract_path_text
    row_to_json to_json
    array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop covar_samp max min
    mode regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy
    stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance
    cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank
    row_number
"""
SHARED = frozenset(_SHARED.split())
NAMESAKES = frozenset(("<->", "decode", "encode", "json_object", "like_escape"))
"""No call of these is valid in both."""
_UNLIKE = {
    "to_json": ("TIMESTAMP", "INTERVAL", "FLOAT", "DOUBLE", "BLOB"),
    "string_agg": ("BLOB",),
}
"""The types of a first argument that DuckDB spells otherwise."""


def _spelling(reading: Reading, node: Node) -> None:
    name = form_of(node)
    for type in map(reading.type_of, operands(node)[:1]):
        if type.startswith(_UNLIKE[name]):
            hint = "Write a cast to text around its argument."
            raise unsupported(f"Over Postgres, {name} of a {type}", place(node), hint)


def _digest(reading: Reading, node: Node) -> Node | None:
    """Postgres's takes bytes, and gives bytes."""
    for value in operands(node)[:1]:
        if reading.is_quoted(value):
            hint = "Write a cast to bytea for bytes, or to text for digits."
            raise unsupported("Over Postgres, sha256 of a quoted text", place(node), hint)
        if reading.type_of(value) == "BLOB":
            return reading.write("unhex(_0)", node | {"alias": ""})
    return None


def _tiles(reading: Reading, node: Node) -> None:
    if not all(map(is_constant, operands(node))):
        hint = "Write the number of tiles."
        raise unsupported("Over Postgres, ntile of what is not a constant", place(node), hint)


RULES: dict[str, Rule] = dict.fromkeys(_UNLIKE, _spelling)
RULES |= {"sha256": _digest, "ntile": _tiles}
