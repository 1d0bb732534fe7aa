# The pool's panel hid an absent worker

**Found by** an independent trial of the page in a browser.

**It showed** only one worker fewer.

**Cause.** Only `system.workers` read the roster.

**Fix.** The pool's description lists the `absent` workers, for that table and for the panel.

**Test.** `tests/web/test_users.py`.
