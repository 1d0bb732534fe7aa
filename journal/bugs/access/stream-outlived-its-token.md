# A stream of snapshots stayed open past its token's expiry

**Found by** an independent test of access. **It showed** as events that still came 6 s after the expiry.

**Cause.** A token's time was checked only as a request began.

**Fix.** The gateway cuts a stream or a download when its token expires.

**Test.** `test_a_token_that_expires_ends_its_stream_and_is_recorded_in_its_session`
