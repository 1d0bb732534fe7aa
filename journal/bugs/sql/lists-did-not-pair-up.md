# Two lists of one SELECT did not pair up

**Found by:** An independent test of the fixes of SQL.

**How it showed:** Over an upload, `map(list(name), list(rate))` gave a name another row's rate, and a `string_agg`
of unnested words sorted them. Over a large table the map had always been so, also where rows tied under `ORDER BY`.

**Cause:** Each list was sorted by its own values.

**Fix:** `sql/lists.py` leaves several lists over lookups, and a list of unnested rows, in the rows' order. Over a large
table, the lists of one SELECT are sorted by all their values together. So are tied rows. A first fix did that only
for `map` and `list_zip`, so `unnest`, `list_position` and any client that zipped two columns still got false pairs.

**Cost:** A second list no longer rises by itself, and each holds the distinct combinations of all their values.

**Test:** `test_lists_pair_up` and `test_it_gives_duckdbs_answer`, in `tests/sql/test_small_rows.py`.
