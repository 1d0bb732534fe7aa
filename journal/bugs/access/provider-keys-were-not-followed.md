# A provider's keys were not followed

**Found by** an independent test of the operator's tools.

**How it showed.** Once a provider named a new `jwks_uri`, every token got 503 until a restart. A token was also taken
420 s into an outage, and `"email_verified": "False"` passed.

**Cause.** The discovery document was cached for good. A checked token had five minutes of its own, on top of those of
the keys.

**Fix.** Each fetch of the keys reads the document first. A token's check lasts only as long as the keys that it was
made with. Any spelling of false is false.

**Cost.** One more request with each fetch, after which each token is verified again.

**Tests.** `tests/access/test_oidc_moves.py`.
