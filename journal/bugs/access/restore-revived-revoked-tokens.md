# A restore revived revoked tokens

**Found by:** An independent test of the operator's tools. It was a lead, from reading.

**Cause:** A backup has only the revocations from before it.

**Fix:** Workers keep a copy, and tell a ledger that lacks one. If they are all lost too, nothing knows. To refuse every token from before a restore
would cover that, but would lock all users out at each move.

**Test:** `test_a_restore_does_not_revive_a_token_that_an_old_worker_knows_is_revoked`.
