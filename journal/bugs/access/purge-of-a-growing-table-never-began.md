# A purge of a growing table that had moved never began

**Found by** an independent test of the operator's tools.

**How it showed.** A table over 25 GB was replaced by one over another folder, which gained a file a second. Its purge gave
no reply until files stopped coming.

**Cause.** Each try read the whole of the old source, and kept nothing. A refresh then spoilt its commit.

**Fix.** The coordinator keeps what it has read for an hour, and reads again only the files that are listed otherwise.

**Cost.** The first try still reads the old source whole.

**Test.** `tests/purge/test_tries.py`.
