# A Delta table in a store with a private authority could not be added

**Found by:** An independent test of the operator's tools.

**How it showed:** With `AWS_CA_BUNDLE` set, plain files were read, but a lake failed with "UnknownIssuer".

**Cause:** deltalake reads the log with its own client, which was given the keys but not the bundle.

**Fix:** It is given the bundle too. Iceberg's files are read by Foresum's own client.

**Test:** `test_a_delta_log_is_read_under_any_certificate_of_the_bundle`, in `tests/tables/test_s3_replies.py`.
