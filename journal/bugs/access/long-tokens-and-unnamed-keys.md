# Long tokens, and keys with no name of their own, were refused

**Found by** an independent test of the clients, and a reading of the OpenID Connect code.

**How it showed.** A token with 200 groups got a bare HTTP 400. A provider that gives its one key no `kid` could not be
used at all. One that gives a new key the old `kid` had its tokens denied for five minutes.

**Cause.** aiohttp takes 8 KB in a header, and a Postgres password had 10 KB. A key was chosen by its name alone.

**Fix.** Both protocols take 32 KB. A longer token is neither made nor sent, and the message says why. A key is chosen by
whether it signed the token, and the keys are fetched again if none did.

**Cost.** A provider's token is verified twice when it is first seen. A forged one waits for a fetch, of which there is
at most one a second, and gets 503 while the provider is down.

**Tests.** `test_a_token_with_many_groups_is_taken` and `test_a_new_key_needs_no_new_name` in `tests/access/`.
