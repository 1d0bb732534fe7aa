# A VARIANT became an object of its own encoded bytes

**Found by:** An independent test of the fixes of SQL.

**How it showed:** As a key, an extreme, a listed column or a column of a made table, `1::VARIANT` came back as
`{'metadata': ..., 'value': ...}`.

**Cause:** In Arrow it is a struct with a mark on its field. A table that is built from columns has no such marks, so
DuckDB read a plain struct, and cast that to VARIANT.

**Fix:** The engine puts the mark back on each table that it is given (`model/crossing.py`). DuckDB names the
members that the encoding cannot hold, and the job fails.

**Test:** `test_a_variant_stays_what_it_is`, in `tests/stages/test_types.py`.
