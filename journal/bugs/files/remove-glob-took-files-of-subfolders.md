# `remove` took the files of subfolders

Found by an independent test of files' last copies.

**How it showed.** `remove="logs/*.parquet"` removed an acknowledged `logs/day=1/a.parquet`, of which only replicas were left.

**Cause.** Calls used `fnmatch`, in which `*` matches `/`. Sources do not.

**Fix.** `listing.matches` shares the source's matcher, and every call uses it.

**Test.** `tests/repair/test_announced_calls.py`.
