# A backup failed while one coordinator was down

**Found by:** An independent test of the operator's tools.

**How it showed:** With one of three down, deleting jobs during a backup made it fail after 60 s. A backup
that got SIGTERM left its draft behind.

**Cause:** It took a later moment only on `NotFound`. With a peer down, a swept blob gives `Unavailable`, as
that peer might have it.

**Fix:** It takes a later moment on either error, and gives up only on a blob that is still named after a
second, patient try. SIGTERM now unwinds as Ctrl-C does.

**Test:** `test_a_backup_takes_a_later_moment_if_only_an_absent_peer_might_have_a_blob`, in
`tests/durability/test_unread.py`.
