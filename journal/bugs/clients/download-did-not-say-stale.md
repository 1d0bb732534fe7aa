# The download of a stale answer had no mark

**Found by:** A reading of the gateway's code.

**How it showed:** `/rows` gave a stale answer's rows just as it gave a fresh one's, and so did the page's button.

**Cause:** Only the snapshot's JSON had the mark.

**Fix:** The reply has `Foresum-Stale: true`, and the page puts `stale` in the file's name. The command, the DB-API and
Postgres already warned.

**Test:** `tests/client/test_staleness.py`, and `test_the_download_of_a_stale_answer_is_named_so` in `tests/web/test_page.py`.
