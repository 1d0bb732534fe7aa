# A paused worker opened a staging that had been forgotten

**Found by** an independent test of the clients, as a lead.

**How it showed.** One of two workers was paused during six `COPY`s, whose outputs were then moved away. When it resumed,
it made three hidden folders, which stayed for good. They held no rows.

**Cause.** Its orders were still in its socket. The coordinator had given up, and another worker had removed nothing.

**Fix.** Once it has made the folder, the worker pings its caller, and removes the folder if the link has closed. A stalled
disk on a link that lives has [its own fix](stalled-disk-left-a-staging.md).

**Cost.** One round trip for each `COPY`.

**Test.** `tests/unload/test_late_opening.py`.
