# `->>` gave `1.5` for `1.50`

**Found by** an independent test of the Postgres port.

**How it showed.** An array or an object lost its spaces, and a number its zeros or its last digits. `to_json` of a `numeric`, and `array_to_string` of floats or booleans, had DuckDB's spelling too.

**Cause.** DuckDB parses a member and writes it again. `json_value`, `json_each`, `from_json` and `VARIANT` were tried, and all do so.

**Fix.** If the member is an array, an object or a fraction, `documents.py` cuts it out of the text, and checks it against the parsed one. Each `->>` now parses its document twice or more. Of a key that an object has twice, Postgres reads the last and DuckDB the first. So a row whose text has the key twice is cut too, and is refused if the two differ.

**Test.** `tests/postgres/test_meaning.py`.
