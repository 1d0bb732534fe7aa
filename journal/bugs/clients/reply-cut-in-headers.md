# A reply that was cut inside its headers was not asked for again

**Found by:** An independent test of the clients.

**How it showed:** `submit` raised a plain error, though its job had been made.

**Cause:** A status with no length and no body passed for a whole reply.

**Fix:** An empty body counts only if the status or the length says so.

**Test:** `test_a_reply_that_is_cut_in_its_headers_is_asked_for_again` in `tests/client/test_wholeness.py`.
