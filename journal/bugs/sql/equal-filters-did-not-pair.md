# Lists under equal FILTERs did not pair up

**Found by:** An audit of the fixes of SQL, against DuckDB.

**How it showed:** `map(list(name) FILTER (id < 9), list(rate) FILTER (9 > id))` gave a name another row's rate. So did
filters that keep the same rows only in this data, such as `name IS NOT NULL` and `rate IS NOT NULL`. Picks that tied
under such filters made a row that is not there. Over lookups, the last release had paired them.

**Cause:** Calls went together only if their filters were written alike.

**Fix:** No comparison of conditions could find all such pairs, so all the calls of one order that have a `FILTER` go
together (`sql/alike.py`, and `ties_of` for a sorted subquery). Another call's value is a sort key only in the rows that
its own filter keeps. So no excluded value is evaluated, and over a large table lists of disjoint rows still rise. A
value is one key however many calls have it, so a `PIVOT` gains none.

**Cost:** A list whose rows overlap an earlier filtered list's goes by that one's values first. Over lookups and groups,
filtered lists of different values keep the rows' order. Picks of n different values by one order have n sort keys each,
as they do with no filter. Over a million rows on a busy machine, 2, 8 and 30 filtered `arg_max`es went from 0.3, 0.8 and
7 s to 0.5, 3.8 and 52 s, which is what unfiltered ones take.

**Test:** `test_lists_pair_up`, `test_picks_that_tie_are_of_one_row` and
`test_lists_of_other_rows_rise_and_read_no_row_that_is_filtered_out`, in `tests/sql/test_small_rows.py`.
