# `foresum certificates` overwrote the cluster's keys

**Found by:** An independent test of the operator's tools.

**How it showed:** With `ca.pem` moved away, it replaced `ca.key` and `tokens.key`.

**Cause:** That one file decided whether the folder was new.

**Fix:** It founds an authority only if all three are absent, and refuses if some are.

**Test:** `test_secrets_are_not_made_again_if_one_of_them_has_been_moved`, in `tests/cluster/test_folders.py`.
