# An abandoned verify blocked every purge

**Found by** an independent review of the design.

**It showed** when a window was verified while a file's only holder was down.

**Cause.** The second run of a job of fragments is unknown to the ledger. It waited for the holder, outlived its caller,
and kept rows on the workers.

**Fix.** A message's class may say that its handler is cancelled with its call. So the run ends when its client hangs
up. It also ends, with `Unavailable`, once a file has no connected holder, as other recounts do.

**Cost.** A verify starts again if a holder is away for a moment.

**Tests.** `tests/wire/test_calls.py` and `tests/e2e/test_ending.py`.
