# A call with no token left no audit record

**Found by** a reading of the promises against the code.

**How it showed.** It was refused, but only a bad token was recorded, though each refusal is promised a record.

**Cause.** It was turned away before the place that records strangers.

**Fix.** It is recorded as a bad token is, once a minute for each address. A request that is malformed or too large is an
error and no refusal: it was never read, so it names no action. The manual says so.

**Test.** `test_a_call_with_no_token_is_recorded` in `tests/access/test_audit.py`.
