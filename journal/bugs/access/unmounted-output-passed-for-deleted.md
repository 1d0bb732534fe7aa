# An output that a worker could not see passed for deleted

**Cause.** A purge asked one worker whether a `COPY`'s folder still had rows. If that worker lacked the mount, the purge
was clean, and took the folder's name from the audit log for good.

**Fix.** Up to 16 more workers are asked about each folder that the first finds gone, as for a shared source. It has gone
only if all of them answer and agree.

**Left.** A mount that all of them lack looks like a deletion.

**Test.** `tests/purge/test_unmounted_outputs.py`, with mock workers.
