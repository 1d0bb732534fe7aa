# A prepared statement gave a new column under the old label

**Found by:** An independent test of the clients and readers.

**How it showed:** A reused JDBC statement with a parameter read a replaced view's "spend USD" as "spend EUR".

**Cause:** A parameter's value can be part of a column's name, so a statement with parameters ignored a change to any
name that was not an identifier.

**Fix:** Only a query that reads no table, or only the catalog, has values in its names, and nothing can redefine its
columns. A job's names have `$1`, so they are always compared.

**Test:** `test_a_statement_with_a_parameter_fails_once_its_column_has_another_name`, in
`tests/postgres/test_portals.py`.
