# A clock that lagged made a purge name an unrelated upload

**Found by:** An independent record of requests under faults and skewed clocks.

**How it showed:** An upload replaced a made table, through a coordinator whose clock was 40 s behind. A purge of another table then
named it in `made_tables`, and was not clean.

**Cause:** 0.3.0 kept no origins for the tables that it made, so a purge asks the audit log whether a query wrote such a table last.
It asked that of every upload too, and the log's records are ordered by their coordinators' clocks.

**Fix:** An upload of this release is marked in its own entry, so the log is not asked about it.

**Later:** An earlier release's entry has no mark, so the times still decided for it. They no longer do: see
[a purge is clean only on proof](../../design/access/purge-is-clean-only-on-proof.md).

**Test:** `test_this_releases_upload_is_known_with_no_help_from_the_audit_logs_clocks`, in `tests/purge/test_after_restores.py`.
