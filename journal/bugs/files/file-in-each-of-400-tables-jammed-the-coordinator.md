# One new file in each of 400 tables jammed a coordinator for minutes

**Found by:** An independent test of the limits. With 1,162 tables, three coordinators each found all three unfit.

**Cause:** Every table refreshed and built at once, and they pushed each other's drafts out of a cache. Once drafts had owners, the tables
did catch up, but a query of a quiet table still got no answer in 20 to 30 s. The front was full, mostly with work that grew with the
number of tables and was done at each write: `_preload_tables`, a listing of all entries for each build, and the catalog's own pass.

**Fix:** A `Throttle` each for refreshes and builds, with awaited ones first. The mirror keeps decoded entries, `_preload_tables` looks only
at what changed, a lookup's build lists nothing, and the catalog's pass rests for nine times its length.
See [the design](../../design/files/throttled-upkeep.md).

**Test:** `tests/tables/test_throttle.py`, `test_a_few_tables_are_built_at_once_and_an_awaited_one_first`, `test_few_tables_are_refreshed_at_once`
and `test_an_entry_is_decoded_once_for_each_change`.
