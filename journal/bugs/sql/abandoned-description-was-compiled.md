# A description was compiled to its end for a client that had gone

**Found by:** A review of the work that has no owner.

**How it showed:** An executor went on for up to `limits.compile_seconds` after the client of `/v1/describe` hung up.

**Cause:** The route did not watch its connection.

**Fix:** It withdraws its call, as a recount does. A client that was told 202 may ask again, so its call is kept for a minute.

**Test:** `test_a_description_is_not_compiled_for_a_client_that_has_gone`, in `tests/e2e/test_costly_inputs.py`.
