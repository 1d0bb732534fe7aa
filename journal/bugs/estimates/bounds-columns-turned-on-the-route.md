# A query's columns of bounds turned on its data

**Found by:** An independent reading of the core, and then a real cluster.

**How it showed:** Over Postgres, a query was described with four columns and gave two.

**Cause:** A job whose stage outgrew its room began again as fragments, which found other measures. And a query that
runs whole over a small table was described as fragments.

**Fix:** The first keeps its stages' measures. The second takes those that it was described with.

**Cost:** An outgrown job has no early answers if its slices would bound other columns. A query that runs whole is
compiled once more.

**Test:** `tests/e2e/test_routes.py`: the two tests of measures.
