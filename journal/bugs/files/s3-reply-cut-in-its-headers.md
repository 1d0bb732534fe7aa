# A reply from S3 that was cut inside its headers failed an add

**Found by:** An independent test of file readers.

**How it showed:** `add_table` failed at once with `Invalid date value or format ""`, where it should try again.

**Cause:** `http.client` takes the end of a connection for the end of the headers. A reply could so lack
headers, or have part of a length or an ETag.

**Fix:** A line of a reply that has no end is a lost connection, which is an outage.

**Test:** `test_a_reply_that_is_cut_inside_its_headers_is_asked_for_again`, in `tests/tables/test_s3_replies.py`.
