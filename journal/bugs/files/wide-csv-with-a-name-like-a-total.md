# A wide CSV with a name like a total could not be added

**Found by:** An independent test of wide files.

**How it showed:** With a shop called `Total Wine`, a CSV of 20 rows ran out of memory at 180 numeric columns, and had no reply
in time at 365.

**Cause:** One query had two filtered aggregates for each column, and a long query was planned for each column.

**Fix:** The first takes its conditions in a `CASE`, some columns at a time. A short query finds the columns whose labelled rows
are more than 4% from any sum, and those are spared the long one.

**Test:** `test_a_name_like_a_total_costs_no_filter_for_each_column`, in `tests/tables/test_wide.py`.
