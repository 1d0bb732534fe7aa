# A job that reused a running one ran at that one's weight

**Found by** an independent test of the core.

**How it showed.** A heavy group's job crawled behind an intern's with the same text, and was stopped at its own limit.

**Cause.** Nothing lends a weight or urgency to the job that is copied.

**Fix.** A job follows only one that is as heavy and as urgent. Otherwise it runs itself.

**Test.** `tests/durability/test_sharing.py`.
