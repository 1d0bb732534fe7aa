# A log that was only appended to was called stale

**Found by** an independent test of changing sources.

**It showed** after 30 s at 200 lines a second, as "app.jsonl is still being written" on answers that were under 1 s behind.

**Cause.** The chunk that a refresh took was newer than the listing, so the path still differed from it. It counted as
left out since the first such round.

**Fix.** A log whose chunk is no older than a listing is checked as of that listing.

**Test.** `test_a_log_is_checked_if_it_was_taken_after_it_was_listed`
