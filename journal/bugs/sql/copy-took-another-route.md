# A COPY wrote other rows than its query gave

**Found by:** An independent reading of the core, and then a real cluster.

**How it showed:** `LIMIT 4`, and a window with no order, gave the file's first rows, and their `COPY` wrote the
least.

**Cause:** A `COPY` always ran as fragments, which order rows by their values.

**Fix:** It takes its query's own route, and a worker then writes the answer. It goes straight to fragments only
where the query would, or where they give the same rows: one plain aggregation, or rows that no unordered `LIMIT`
cuts. If the stages fail, it begins again as fragments.

**Cost:** Such a result passes through a coordinator, and one worker writes it.

**Test:** `tests/e2e/test_routes.py`: `test_a_copy_writes_the_rows_of_its_query`.

Large answers were [mended later](large-copy-took-other-rows.md).
