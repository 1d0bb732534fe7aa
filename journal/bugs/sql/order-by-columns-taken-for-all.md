# `ORDER BY COLUMNS(* EXCLUDE ...)` was taken for `ORDER BY ALL`

**Found by:** An independent test of the operator's tools.

**How it showed:** Over a table of files, `SELECT dept FROM pay ORDER BY COLUMNS(* EXCLUDE (name)) LIMIT 1` gave another row than DuckDB, with no warning.

**Cause:** Any `COLUMNS(*)` in an ORDER BY stood for the select list. In DuckDB that holds only for a lone one with no EXCLUDE or REPLACE.

**Fix:** Only that one does. The others are as `COLUMNS` is elsewhere: run over a small table's rows, and refused by name over a large one.

**Test:** `test_refusals_name_their_cause`, in `tests/sql/test_compile.py`.
