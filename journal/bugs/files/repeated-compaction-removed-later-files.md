# A repeated compaction removed later files

Found by an independent test of files' last copies.

**How it showed.** A compactor repeated its call, and a part that had been acknowledged meanwhile stopped counting.

**Cause.** The glob was matched afresh. That also happened within one call, each time that another writer came first.

**Fix.** `remove` is refused beside paths that all count already. A call matches once, and fails if another has taken any of those
files.

**Test.** `tests/repair/test_announced_calls.py`.
