# Over small tables, a subquery's filter does not guard its cast (open)

**Found by:** The differential test, with `--writer forms --routes --seed 15570022`, and then on a cluster.

**How it shows:** `FROM (SELECT s::INT AS n FROM t WHERE ascii(s) - 49 IN (0, 1)) WHERE n IS NULL` fails on an excluded
row if it is run whole, over small tables. Over a large table it answers. DuckDB with its optimizer fails too.

**Cause:** A tree that is run as written is printed with no guards. DuckDB merges the filters, and tries the cast first.

**Tried:** Merging the filters in `serial_sql`, only for trees that are printed with guards. This one is not. Guards for
it would hide its conditions from DuckDB's choice of joins, and were not tried. For a while the differential test let
such an error pass on every route. That would have hidden the loss of the fragments' guards, so it is strict again.

**Test:** `test_a_subquerys_filter_guards_its_casts_from_a_filter_above`, in `tests/sql/test_routes.py`, is expected to
fail on that route.
