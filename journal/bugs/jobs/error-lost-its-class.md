# A funnel was refused on a table of middling size

**Found by** an independent test of ordinary work with default settings.

**It showed** as "a stage's result would be too large to pass on quickly", on a table of over 2 million rows and under
256 MB.

**Cause.** An error crossed a link by its class's name, and only the classes of `model/errors.py` were known. A subclass
of `NeedsRows` arrived as a plain `Error`, so the job was not tried by its other route. So did subclasses of
`Unavailable` and `OutOfMemory`. Over HTTP, any subclass was a 500.

**Fix.** An error is sent as the nearest shared class that it is, and has that class's status.

**Cost.** A few failures that were 500 are now 400 or 503.

**Tests.** `tests/wire/test_calls.py` and `tests/e2e/test_ending.py`.
