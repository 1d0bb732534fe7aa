# A probe called a sound object damaged

**Found by** reading how checked reads meet fetching ahead, and then shown against SeaweedFS.

**Cause.** A scan fetches whole columns of its next objects into sparse copies. A probe of some row groups took such a
copy, and fetched nothing more, as its columns were there. Its check then chose the cheaper proof, a band of row groups
across all columns, and summed the holes.

**Fix.** A read of chosen row groups makes its own copy. Making the check use columns alone would have had every probe
of an object fetch whole columns.

**Test.** The last of `tests/tables/test_checked_reads.py`. Two first attempts passed without the fix, as an object that
is added in one process has no sums.
