# An aggregation of groups failed above a window that nothing read

**Found by:** A trial of PIVOTs over windows, while another bug was fixed.

**How it showed:** `SELECT max(hi) FROM (SELECT hi FROM (SELECT *, lag(hi) OVER (...) r FROM c) WHERE id < 9)` failed with "at
least one window function must appear".

**Cause:** A filter above a window becomes a `QUALIFY`, which is left with no window once that column is dropped. Only the top of
a stack of aggregations was checked for this.

**Fix:** Each is checked, and such a query runs whole over the groups.

**Test:** The cases of `tests/sql/nested.sql` with "a window that nothing reads" in their names.
