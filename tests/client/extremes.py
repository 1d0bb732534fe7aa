"""Each type's extremes, and DuckDB's verdict on what an interface has made of them."""

import base64
import json

import duckdb

from foresum.engine import literal

ZONE = "Asia/Kolkata"
EXTREMES = {
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["-128"],
    "UTINYINT": ["255"],
    "SMALLINT": ["-32768"],
    "USMALLINT": ["65535"],
    "INTEGER": ["-2147483648"],
    "UINTEGER": ["4294967295"],
    "BIGINT": ["-9223372036854775808", "9223372036854775807"],
    "UBIGINT": ["18446744073709551615"],
    "HUGEINT": [str(-(2**127)), str(2**127 - 1)],
    "UHUGEINT": [str(2**127 - 1)],
    "BIGNUM": [str(-(10**50) - 1)],
    "DECIMAL(4,4)": ["-0.9999"],
    "DECIMAL(38,10)": ["-9999999999999999999999999999.9999999999", "0.0000000001"],
    "FLOAT": ["nan", "-inf", "0.1", "1e-45", "3.4028235e38"],
    "DOUBLE": ["nan", "inf", "-inf", "-0.0", "5e-324", "1.7976931348623157e308"],
    "VARCHAR": ['a "b", \\c\n', "NULL", "é😀", ""],
    "BLOB": ["\\x00\\xFF\\x22a", ""],
    "BIT": ["0", "001011001"],
    "UUID": ["00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"],
    "JSON": ['{"a": [12345678901234567890123, null]}'],
    "ENUM('z', 'a')": ["a"],
    "DATE": ["infinity", "-infinity", "0001-01-01", "40000-02-29", "0044-03-15 (BC)"],
    "TIME": ["24:00:00", "00:00:00.000001"],
    "TIME_NS": ["01:02:03.000000004"],
    "TIMETZ": ["24:00:00-15:59:59", "00:00:00.000001+05:30"],
    "TIMESTAMP": ["infinity", "1969-12-31 23:59:59.999999", "40000-01-01 01:02:03"],
    "TIMESTAMP_S": ["-infinity", "0044-03-15 (BC) 01:02:03"],
    "TIMESTAMP_MS": ["infinity", "1969-12-31 23:59:59.999"],
    "TIMESTAMP_NS": ["infinity", "2262-04-11 23:47:16.854775"],
    "TIMESTAMPTZ": ["1900-01-01 00:00:00+00", "2026-01-01 00:00:00.5+00", "-infinity"],
    "INTERVAL": ["14 months", "-14 months 3 days -00:00:01.5", "0 days", "2562046 hours"],
}
WRAPPERS = {
    "plain": ("{}", lambda value: value),
    "list": ("[[NULL, {}]]", lambda value: value[0][1]),
    "struct": ("{{'a': {}, 'b': 1}}", lambda value: value["a"]),
    "map": ("MAP {{'k': {}}}", lambda value: value[0][1]),
    "union": ("[union_value(u := {})]", lambda value: value[0]),
}
CASES = [(kind, text) for kind, texts in EXTREMES.items() for text in texts]


def query_of(form):
    items = (form.format(f"{literal(text)}::{kind}") for kind, text in CASES)
    named = ", ".join(f"{item} AS c{n}" for n, item in enumerate(items))
    return f"SELECT {named} FROM events LIMIT 1"


def loads(text):
    return json.loads(text, parse_float=str, parse_int=str)


def oracle():
    return duckdb.connect().execute(f"SET TimeZone = '{ZONE}'")


def changed(values, to_bytes=base64.b64decode):
    """The cases whose value, once cast to their type, does not have the text that they have."""
    found = {}
    with oracle() as engine:
        for (kind, text), value in zip(CASES, values, strict=True):
            given = to_bytes(value) if kind == "BLOB" else str(value)
            sql = f"SELECT try_cast(? AS {kind})::VARCHAR, {literal(text)}::{kind}::VARCHAR"
            ours, truth = engine.execute(sql, [given]).fetchone()
            if ours != truth:
                found[kind, text] = value
    return found
