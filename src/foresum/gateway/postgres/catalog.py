"""Queries that read no stored table: those about Postgres's catalog, and such as `SELECT 1`.

They are run by DuckDB in an executor, over the views of `catalog.sql`. The gateway gives it the
tables that this caller may read, so there is nothing else there to leak. What Postgres spells
differently is first respelled here, a token at a time.
"""

import re
import zlib
from collections.abc import Iterator, Sequence
from functools import lru_cache
from importlib.resources import files

import pyarrow as pa

from foresum.gateway.postgres import types
from foresum.gateway.postgres.settings import VERSION, SessionSettings
from foresum.model.catalog import information
from foresum.model.catalog.schemas import Schema
from foresum.model.messages.service import TableColumns
from foresum.model.sql.lexing import Token, literal, spell
from foresum.model.sql.parameters import Parameter, Typed
from foresum.model.sql.writing import DATABASE, PUBLIC, TEMPORARY

EMPTY = {
    "pg_am": "oid# amname amtype",
    "pg_attrdef": "oid# adrelid# adnum# adbin",
    "pg_collation": "oid# collname collnamespace#",
    "pg_constraint": "oid# conname connamespace# contype condeferrable? condeferred? convalidated? "
    "conrelid# contypid# conindid# conparentid# confrelid# confupdtype confdeltype confmatchtype "
    "conislocal? connoinherit? conkey* confkey* conbin",
    "pg_cursors": "name statement",
    "pg_depend": "classid# objid# objsubid# refclassid# refobjid# refobjsubid# deptype",
    "pg_description": "objoid# classoid# objsubid# description",
    "pg_enum": "oid# enumtypid# enumsortorder# enumlabel",
    "pg_sequence": "seqrelid# seqtypid# seqstart# seqincrement# seqmax# seqmin# "
    "seqcache# seqcycle?",
    "pg_extension": "oid# extname extversion extnamespace#",
    "pg_foreign_table": "ftrelid# ftserver#",
    "pg_index": "indexrelid# indrelid# indnatts# indnkeyatts# indisunique? "
    "indisprimary? indisclustered? indisvalid? indisreplident? indkey* indcollation* indclass* "
    "indnullsnotdistinct? indoption* indexprs indpred",
    "pg_inherits": "inhrelid# inhparent# inhseqno# inhdetachpending?",
    "pg_matviews": "schemaname matviewname definition",
    "pg_opclass": "oid# opcname opcdefault?",
    "pg_policy": "oid# polname polrelid# polcmd polpermissive? polroles* polqual polwithcheck",
    "pg_proc": "oid# proname pronamespace# prokind prorettype# proargtypes*",
    "pg_publication": "oid# pubname puballtables?",
    "pg_publication_namespace": "oid# pnpubid# pnnspid#",
    "pg_publication_rel": "oid# prpubid# prrelid# prqual prattrs*",
    "pg_range": "rngtypid# rngsubtype# rngmultitypid#",
    "pg_statistic_ext": "oid# stxrelid# stxname stxnamespace# stxstattarget# stxkind+",
    "pg_tablespace": "oid# spcname",
    "information_schema_table_constraints": "constraint_catalog constraint_schema constraint_name "
    "table_catalog table_schema table_name constraint_type",
    "information_schema_key_column_usage": "constraint_catalog constraint_schema constraint_name "
    "table_catalog table_schema table_name column_name ordinal_position#",
}
"""What Foresum has none of. A column is text, unless it is marked as in `MARKS`."""
MARKS = {"#": "BIGINT", "?": "BOOLEAN", "*": "BIGINT[]", "+": "TEXT[]"}
UNDEFINED = {
    "pg_get_expr": (2, 3),
    "pg_get_constraintdef": (1, 2),
    "pg_get_indexdef": (1, 3),
    "pg_get_function_arguments": (1,),
    "pg_get_function_result": (1,),
    "pg_get_serial_sequence": (2,),
    "pg_get_statisticsobjdef_columns": (1,),
    "pg_relation_is_publishable": (1,),
    "obj_description": (1, 2),
}
"""Functions about such things, with their numbers of arguments. They give null."""
FILLED = "pg_namespace pg_class pg_attribute pg_type pg_tables pg_database pg_roles pg_settings"
RELATIONS = {*EMPTY, *FILLED.split(), "pg_views", "pg_stat_activity", "information_schema"}
BEFORE_TABLE = {"from", "table", "join", ",", "("}
CLAUSES = "select", "values", "where", "group", "having", "window", "qualify", "order", "limit"
USERS = {"current_user", "session_user", "current_role"}
RENAMED = {"json_build_object": "json_object", "json_agg": "json_group_array"}
BUILT_IN = {"pg_catalog": 11, PUBLIC: 2200, "information_schema": 13000}
FIRST_OID = 16_384


def _setup() -> Iterator[str]:
    yield files(__package__).joinpath("catalog.sql").read_text()
    yield f"CREATE MACRO version() AS 'PostgreSQL {VERSION} (Foresum)';"
    for name, columns in EMPTY.items():
        nulls = (f"NULL::{MARKS.get(c[-1], 'TEXT')} AS {c.rstrip('#?*+')}" for c in columns.split())
        yield f"CREATE VIEW {name} AS SELECT {', '.join(nulls)} WHERE false;"
    for name, counts in UNDEFINED.items():
        forms = (f"({', '.join('abc'[:count])}) AS NULL::TEXT" for count in counts)
        yield f"CREATE MACRO {name}{', '.join(forms)};"


def _resting_on(setup: str, *given: str) -> set[str]:
    """These, and the views and macros that read them, however indirectly."""
    made = re.findall(r"(?ms)^CREATE (?:OR REPLACE )?(?:VIEW|MACRO) (\w+)(.*?);$", setup)
    names = set(given)
    for name, body in made:  # each rests only on earlier ones
        names |= {name} if names.intersection(WORD.findall(body)) else set()
    return names


SETUP = "\n".join(_setup())
WORD = re.compile(r"\w+")
_OF_TABLES = _resting_on(
    SETUP, "_columns", *map("information_schema_{}".format, information.COLUMNS)
)
_OF_SCHEMAS = _resting_on(SETUP, "_schemas")


def lists_tables(sql: str, has_temporary: bool) -> bool:
    """Whether a respelled query needs the caller's tables. Only they tell of `pg_temp`."""
    names = _OF_TABLES | _OF_SCHEMAS if has_temporary else _OF_TABLES
    return not names.isdisjoint(WORD.findall(sql.lower()))


def reads_catalog(tokens: list[Token]) -> bool:
    """Only a name in the place of a table counts. A column or an alias may have any name."""
    tokens = _without_database(tokens)
    names, is_from = [token.name for token in tokens], [False]
    words = [token.name if token.kind != "quoted" else "" for token in tokens]
    for at, word in enumerate(words):
        if word == "(":
            is_from.append(is_from[-1] and words[at - 1] in BEFORE_TABLE)
        elif word == ")" and is_from[1:]:
            is_from.pop()
        elif word in ("from", "table", *CLAUSES) and words[at - 1] != ".":
            is_operator = words[at - 1] == "distinct" or words[at - 3 : at - 2] == ["extract"]
            is_from[-1] = is_from[-1] if word == "from" and is_operator else word not in CLAUSES
        start = at - 2 * (names[max(at - 2, 0) : at] == ["pg_catalog", "."])
        if names[at] in RELATIONS and is_from[-1] and words[start - 1] in BEFORE_TABLE:
            return True
    return False


def relations(
    sql: str,
    tables: list[TableColumns],
    schemas: list[Schema],
    settings: SessionSettings,
    user: str,
    pid: int,
) -> dict[str, pa.Table]:
    """What the views rest on. A table keeps its oid for as long as no other's name collides."""
    owns, columns, places, taken = [], [], list[int](), set[int]()

    def oid_of(name: str) -> int:
        oid = FIRST_OID + zlib.crc32(name.lower().encode()) % 2**30
        while oid in taken:
            oid += 1
        taken.add(oid)
        return oid

    spaces = dict(BUILT_IN)
    spaces |= {TEMPORARY: 13001} if any(table.schema == TEMPORARY for table in tables) else {}
    spaces |= {schema.name: oid_of(f"{schema.name}.") for schema in schemas}
    for place, table in enumerate(tables):
        key = f"{table.schema}.{table.name}".lower().removeprefix(f"{PUBLIC}.")
        own = oid_of(key), table.name, key, spaces.get(table.schema), table.schema
        owns.append((*own, table.rows, table.size, table.view))
        places += [place] * len(table.columns)
        numbered = enumerate(table.columns.items(), 1)
        columns += [(name, number, *_type_of(kind)) for number, (name, kind) in numbered]
    listed = information.table_of(owns, _TABLES).take(pa.array(places, pa.int32())).columns
    listed += information.table_of(columns, _COLUMNS).columns
    shown = pa.table({"name": list(settings.values), "setting": list(settings.values.values())})
    given = {"_types": _TYPES, "_settings": shown}
    given["_columns"] = pa.table(listed, _TABLES.names + _COLUMNS.names)
    given["_schemas"] = pa.table({"oid": list(spaces.values()), "nspname": list(spaces)})
    given["_caller"] = pa.table({"name": [user], "_pid": pa.array([pid], pa.int32())})
    for name in information.COLUMNS:
        if (spelled := f"information_schema_{name}") in sql:
            given[spelled] = information.relation(name, tables, schemas, _spelling)
    return given


@lru_cache(maxsize=256)
def _type_of(ours: str) -> tuple[int, int]:
    return types.column_oid(ours), types.modifier_of(ours)


@lru_cache(maxsize=256)
def _spelling(ours: str) -> tuple[str, str]:
    row = _TYPES["oid"].to_pylist().index(types.column_oid(ours))
    return _TYPES["spelling"][row].as_py(), _TYPES["typname"][row].as_py()


_TABLES = pa.schema(
    {"relid": pa.int64(), "relname": pa.string(), "_key": pa.string()}
    | {"relnamespace": pa.int64(), "_schema": pa.string(), "reltuples": pa.float64()}
    | {"size": pa.int64(), "_view": pa.string()}
)
_COLUMNS = pa.schema(
    {"attname": pa.string(), "attnum": pa.int16(), "atttypid": pa.int64(), "atttypmod": pa.int32()}
)
_TYPES = pa.Table.from_pylist(
    [
        {"oid": oid, "_oid": oid, "typname": name, "_name": name, "spelling": spelling}
        | {"typlen": size, "typelem": element, "typarray": array}
        for t in types.TYPES
        for oid, name, spelling, size, element, array in (
            (t.oid, t.name, t.spelling, t.size, 0, t.array),
            (t.array, f"_{t.name}", f"{t.spelling}[]", -1, t.oid, 0),
        )
    ]
)


def respell(tokens: list[Token], params: Sequence[Parameter], user: str) -> str:
    tokens = [
        token._replace(text=_literal(params[int(token.text[1:]) - 1]))
        if token.kind == "parameter" and 0 < int(token.text[1:]) <= len(params)
        else token
        for token in unqualified(tokens)
    ]
    spelled, at, is_catalog = [], 0, reads_catalog(tokens)
    while at < len(tokens):
        length, text = _respelled(tokens[at : at + 5], user, is_catalog)
        is_own = at and tokens[at - 1].name in (".", "as") and tokens[at].kind == "word"
        length, text = (1, tokens[at].text) if is_own else (length, text)
        spelled.append(tokens[at]._replace(text=text))
        at += length
    return spell(spelled)


def unqualified(tokens: list[Token]) -> list[Token]:
    """Without the database and `pg_catalog`, which say nothing.

    `public` is resolved on the syntax tree, but DuckDB cannot parse it before `table.*`.
    """
    tokens = _without_database(tokens)
    kept: list[Token] = []
    for at, token in enumerate(tokens):
        schema = kept[-2].name if len(kept) > 1 and kept[-1].text == "." else ""
        if schema == "pg_catalog" or (
            schema == PUBLIC and [each.text for each in tokens[at + 1 : at + 3]] == [".", "*"]
        ):
            token = token._replace(before=kept[-2].before or " ")
            del kept[-2:]
        kept.append(token)
    return kept


def _without_database(tokens: list[Token]) -> list[Token]:
    names, kept = [token.name for token in tokens], list(tokens)
    for at in reversed([at for at, name in enumerate(names) if name == DATABASE]):
        if names[at + 1 : at + 4] in ([".", schema, "."] for schema in BUILT_IN):
            kept[at : at + 3] = [tokens[at + 2]._replace(before=tokens[at].before)]
    return kept


def _respelled(ahead: list[Token], user: str, is_catalog: bool) -> tuple[int, str]:
    """How many of these tokens to replace, and with what."""
    first = ahead[0]
    match [token.name for token in ahead]:
        case ["operator", "(", sign, ")", *_]:
            return 4, sign
        case ["operator", "(", "!", "~", ")"]:
            return 5, "!~"
        case ["typreceive" | "typsend", "!", "=", "0", *_] if is_catalog:  # here they are names
            return 4, f"{first.text} IS NOT NULL"
        case ["collate", _, *_] if is_catalog and first.kind == "word":
            return 2, ""
        case ["information_schema", ".", view, *_] if view.isidentifier():
            return 3, f"information_schema_{view}"
        case [_, "::", "regclass" | "regtype" as kind, *_] if first.kind in ("string", "parameter"):
            return 3, f"to_{kind}({first.text})"
        case ["'{0}'", *_] if is_catalog:
            return 1, "[0]"
        case [word, *_] if first.kind == "word" and word in USERS:
            return 1, literal(user)
        case [word, "(", *_] if word in RENAMED:
            return 1, RENAMED[word]
    return 1, first.text


def _literal(value: Parameter) -> str:
    if isinstance(value, list):
        return f"[{', '.join(map(_literal, value))}]"
    if isinstance(value, Typed):
        return (
            f"CAST({_literal(None if value.value is None else str(value.value))} AS {value.type})"
        )
    if isinstance(value, float):
        return f"({value!r}::DOUBLE)"
    return literal(value) if isinstance(value, str) else "NULL" if value is None else f"({value})"
