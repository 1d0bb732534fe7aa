# A versioned bucket kept a purge's deleted files

**Found by:** An independent review of the design. Amazon's guide confirms that a plain `DELETE` only adds a marker, even once versioning is
suspended.

**Cause:** Nothing deleted a version by its id.

**Fix:** A purge ends by deleting the old versions of the cluster's own objects. It learns whether a bucket has any from the reply to one `DELETE`,
so a plain bucket needs no new right.

**Test:** `tests/purge/test_versioned.py`, on SeaweedFS. It has not run on Amazon's S3.
