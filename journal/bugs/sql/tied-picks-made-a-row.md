# Picks that tied made a row that is not there

**Found by:** An independent test of the clients and SQL.

**How it showed:** With two rows on the last day, `arg_max(country, day), arg_max(city, day)` gave the country of one
and the city of the other. So did `first(... ORDER BY)`, and `first` over a sorted subquery. Two lists also came apart
if one was sorted by `tier` and the other by `tier ASC` or `t.tier`.

**Cause:** To be repeatable, each call broke its ties by its own value. Lists were matched by their spelling.

**Fix:** `sql/alike.py` finds the calls that see the same rows in the same order, whether or not they name a column's
table or a default direction. Each such set breaks ties by all its values (`sql/picks.py`).
A call that nothing reads stays out of the set, as an independent test showed that its failing cast would otherwise fail the query.

**Test:** `test_picks_that_tie_are_of_one_row` and `test_lists_pair_up`, in `tests/sql/test_small_rows.py`.
