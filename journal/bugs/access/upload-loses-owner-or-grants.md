# An upload lost its owner or its grants

**Found by** an independent test of access and purges.

**How it showed.** An operator who made an analyst's shared upload private became its owner. An upload that was replaced
while shared lost its grants.

**Cause.** A guard's id stood both for its grants and for which jobs follow it, and was drawn anew for the sake of the
second. The owner was whoever made the call.

**Fix.** A guard has an era for the second, and keeps its id. The owner is the uploader.

**Test.** `test_an_upload_keeps_its_owner_and_its_grants` in `tests/access/test_guards.py`.
