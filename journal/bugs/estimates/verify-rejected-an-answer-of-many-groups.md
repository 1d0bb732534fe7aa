# `verify` rejected an early answer of very many groups

**Found by:** An independent test of jobs under load.

**How it showed:** With over 100,000 groups in the scanned chunks, a sound snapshot was said to differ. Its `omitted` was 0.

**Cause:** The largest 10,000 were kept, and ties went by the order in which runs had been merged. The rest were dropped before
`omitted` was counted.

**Fix:** Ties go by the keys, and the dropped groups are counted. It costs one top N in DuckDB for each such estimate.

**Test:** `tests/estimate/test_repeating.py::test_of_too_many_groups_the_same_are_shown_and_the_rest_are_counted`.
