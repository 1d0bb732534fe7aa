"""The functions that a query may call. Each depends on its arguments and the time zone alone."""


def _names(text: str) -> frozenset[str]:
    return frozenset(text.split())


OPERATORS = _names("+ - * / // % ** ^ & | << >> ~ @ || && <@ @> <-> <=> ^@ ->> ~~ !~~ ~~* !~~* ~~~")

_NUMBERS = """
    abs acos acosh add asin asinh atan atan2 atanh binom bit_count cbrt ceil ceiling cos cosh cot
    degrees divide even exp factorial fdiv floor fmod gamma gcd greatest_common_divisor isfinite
    isinf isnan lcm least_common_multiple lgamma ln log log10 log2 mod multiply nextafter pi pow
    power radians round round_even roundbankers sign signbit sin sinh sqrt subtract tan tanh
    trunc xor
"""
_TEXT = """
    ascii bar base64 bin bit_length bit_position bitstring char_length character_length chr concat
    concat_ws contains damerau_levenshtein decode editdist3 encode ends_with format format_bytes
    formatreadabledecimalsize formatreadablesize from_base64 from_binary from_hex get_bit hamming
    hash hex ilike_escape instr jaccard jaro_similarity jaro_winkler_similarity lcase left
    left_grapheme len length length_grapheme levenshtein like_escape lower lpad ltrim md5 md5_number
    md5_number_lower md5_number_upper mismatches nfc_normalize not_ilike_escape not_like_escape
    octet_length ord overlay parse_dirname parse_dirpath parse_filename parse_formatted_bytes
    parse_path position prefix printf regexp_escape regexp_extract regexp_extract_all
    regexp_full_match regexp_matches regexp_replace regexp_split_to_array repeat replace reverse
    right right_grapheme rpad rtrim set_bit sha1 sha256 split split_part starts_with str_split
    str_split_regex string_split string_split_regex string_to_array strip_accents strlen strpos
    substr substring substring_grapheme suffix to_base to_base64 to_binary to_hex translate trim
    ucase unbin unhex unicode upper url_decode url_encode uuid_extract_timestamp
    uuid_extract_version
"""
_TIME = """
    age century date date_add date_diff date_part date_sub date_trunc datediff datepart datesub
    datetrunc day dayname dayofmonth dayofweek dayofyear days_in_month decade epoch epoch_ms
    epoch_ns epoch_us era hour isodow isoyear julian last_day make_date make_time make_timestamp
    make_timestamp_ms make_timestamp_ns make_timestamptz microsecond millennium millisecond minute
    month monthname nanosecond normalized_interval quarter second strftime strptime time_bucket
    timezone timezone_hour timezone_minute to_centuries to_days to_decades to_hours to_microseconds
    to_millennia to_milliseconds to_minutes to_months to_quarters to_seconds to_timestamp to_weeks
    to_years try_strptime week weekday weekofyear year yearweek
"""
_LISTS = """
    append apply cat concat contains cosine_distance cosine_similarity distance distinct dot_product
    extract filter grade_up has has_all has_any indexof inner_product intersect position prepend
    reduce resize reverse reverse_sort select slice sort transform unique value where zip
"""
_NESTED = """
    apply array_length array_pop_back array_pop_front array_push_back array_push_front
    array_to_string cardinality element_at filter flatten generate_series list_any_value list_avg
    list_bool_and list_bool_or list_count list_element list_first list_last list_max list_median
    list_min list_mode list_pack list_product list_sum map map_concat map_contains
    map_contains_entry map_contains_value map_entries map_extract map_extract_value map_from_entries
    map_keys map_values range reduce row struct_concat struct_contains struct_extract
    struct_extract_at struct_insert struct_keys struct_pack struct_update struct_values
    union_extract union_tag union_value
"""
_JSON = """
    array_to_json from_json from_json_strict json json_array json_array_length json_contains
    json_exists json_extract json_extract_path json_extract_path_text json_extract_string json_keys
    json_merge_patch json_object json_pretty json_quote json_structure json_transform
    json_transform_strict json_type json_valid json_value row_to_json to_json
"""

SCALARS = (
    _names(f"{_NUMBERS} {_TEXT} {_TIME} {_NESTED} {_JSON} greatest least if nullif typeof")
    | {f"{kind}_{name}" for kind in ("list", "array") for name in _names(_LISTS)}
    | {"cast_to_type", "create_sort_key"}
    | OPERATORS
)

AGGREGATES = _names("""
    any_value approx_count_distinct approx_quantile approx_top_k arbitrary arg_max arg_max_null
    arg_min arg_min_null argmax argmin array_agg avg bit_and bit_or bit_xor bitstring_agg bool_and
    bool_or corr count count_if count_star countif covar_pop covar_samp entropy favg first fsum
    geomean geometric_mean group_concat histogram kahan_sum kurtosis kurtosis_pop last list listagg
    mad max max_by mean median min min_by mode product quantile quantile_cont quantile_disc
    regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem
    skewness stddev stddev_pop stddev_samp string_agg sum sumkahan var_pop var_samp variance wavg
    weighted_avg
""")
"""Any of these may run over the groups. Only those in `plan.leaf.reduce` have early answers."""

WINDOWS = _names("""
    cume_dist dense_rank fill first_value lag last_value lead nth_value ntile percent_rank rank
    rank_dense row_number
""")

CLOCKS = {
    **dict.fromkeys(
        _names("now current_timestamp get_current_timestamp transaction_timestamp"), "TIMESTAMPTZ"
    ),
    **dict.fromkeys(_names("today current_date"), "DATE"),
    **dict.fromkeys(_names("localtimestamp current_localtimestamp"), "TIMESTAMP"),
    **dict.fromkeys(_names("current_time get_current_time"), "TIMETZ"),
    **dict.fromkeys(_names("localtime current_localtime"), "TIME"),
}
"""The type of each name for the present moment."""
