# Good OpenID Connect tokens were refused after a change of keys

**Found by:** An independent test of clients and connectors.

**How it showed:** A token of a newly published key got 403 for up to 30 s. While the provider hung, a token of a
remembered key waited 5 s for each token of an unknown key ahead of it. A maintenance page gave 403, not 503.

**Cause:** PyJWT does not fetch keys again within 30 s of a fetch, and calls the key unknown. Every look-up
queued for one thread, and only a failed connection counted as an outage.

**Fix:** The gateway remembers the keys itself. A key is unknown only if a fetch that began after the request
lacks it. Requests share fetches, at most one a second, and any failed fetch is `Unavailable`.

**Cost:** A token of an unknown key waits up to a second for its 403.

**Test:** `tests/access/test_oidc_keys.py`.
