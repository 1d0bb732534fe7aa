# A cleared folder's files came back after a drop and an add

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** A folder was deleted and made again between a drop and an add. Fresh answers had its old rows.

**Cause.** An empty folder in place of another passed for a lost disk, so its replicas were taken back.

**Fix.** For a replica that no table names, a plain folder that is made again under the same parent has been cleared. A
mount point, a link or a new disk still counts as lost.

**Cost.** If such a folder was only moved away, its replicas went after a day: see
moved-folder-lost-its-replicas.md.

**Test.** `tests/repair/test_plain_use.py`.
