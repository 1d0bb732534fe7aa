# A reused statement's rows were read by an old description

**Found by:** An independent test of Postgres clients.

**How it showed:** JDBC gave 1162 for 4995000000000 on a statement's ninth run, or one column's value under another's
name. With a decimal parameter its fifth run failed.

**Cause:** Only the description of a statement was remembered, and JDBC keeps that of a portal. Names were not compared.
A `bigint` parameter became an integer when it was small, and a decimal's scale was promised from an example.

**Fix:** Every description is remembered, and names, types and scales are compared. The error names the routine that
JDBC knows, so it prepares again. `bigint` and `real` parameters keep their types. With parameters, no scale is
promised. As in Postgres, a `bigint` no longer fits where only an integer does, such as `round`'s digits.

**Test:** `test_jdbc_never_reads_rows_by_an_old_description` in `tests/postgres/test_tools.py`, and
`test_a_stated_type_is_kept` in `tests/postgres/test_values.py`.

An independent test of this fix found statements that then failed when only a parameter changed. A column with no alias
is named after the value, and a null had no type. Such names are no longer compared, and a null keeps its stated type.
The test is `test_a_described_statement_takes_any_value_of_its_parameter` in `tests/postgres/test_portals.py`.
