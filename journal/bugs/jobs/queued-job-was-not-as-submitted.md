# A queued job reused nothing, lost its route, or moved to a newer version

**Found by** an independent test of grants, the audit log and groups. An independent test of the core found the last.

**How it showed.** Repeats were all paid for once a line formed. A job that needed its table as a lookup counted files that
came after its submit. By reading, a new owner forced a graph onto the leaf route.

**Cause.** It was first compiled when its turn came, as an orphan would be.

**Fix.** It is compiled at submit. It does not wait for an exact answer that is there, and looks for one again at its turn.

**Test.** `tests/access/test_line.py`.
