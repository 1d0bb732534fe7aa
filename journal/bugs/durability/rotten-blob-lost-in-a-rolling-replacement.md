# One rotten copy of a blob, and the other coordinators replaced in turn, lost the blob

**Found by:** A lead from an independent test of the operator's tools, then shown on three real coordinators.

**How it showed:** A cluster had more than 256 blobs, and one coordinator's copies of some had rotted unread. The other two
were replaced by empty ones, each awaited at `/health`. Those uploads were gone, and backups failed.

**Cause:** An empty coordinator serves before it has copied the blobs that have a majority without it, and it counted that
majority by files' names. So it left a blob with one sound copy for later, and the next replacement wiped that copy.

**Fix:** A coordinator that is to leave blobs for later first has the others read their copies and check their hashes. It copies
at once any that then has no majority. A holder that finds damage mends it at its next sweep.

**Cost:** Such a start waits until each peer has read all that it lacks, which is up to `limits.kept_mb` and the tables' blobs.
The peers read side by side, and nothing is sent or written. A start that lacks 256 blobs or fewer is as it was.

**Test:** `tests/blobs/test_blobs.py::test_a_copy_that_has_rotted_unnoticed_makes_no_majority`.
