# An upload of the same rows skipped the checks of a replace

**Found by** an independent test of access and purges.

**How it showed.** Anyone's upload of a shared table's rows was acknowledged, though the table stayed its owner's, to
drop. A reader could confirm a guess at a hidden value. A shared upload that was replaced with the same rows stayed
shared.

**Cause.** `put_lookup` took equal rows for a repeated call before it asked who was calling.

**Fix.** Rights are checked first. Only the uploader may repeat an upload, and with `replace` the rows make no
difference.

**Test.** `test_a_readers_upload_is_refused_whatever_its_rows` in `tests/access/test_guards.py`. The next test there has
the replace.
