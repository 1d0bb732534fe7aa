# A queued statement showed a hidden column, or dropped a grant

**Found by** a review of 0.6.0's design, and then shown on real processes.

**How it showed.** A `CREATE OR REPLACE` that waited in line dropped its grants. Queued twice, it kept them over a column
that the grantee could not read. A queued query was audited as reading `table.*`, was closed to colleagues with grants on
columns, and was never audited as denied.

**Cause.** A queued job was recorded before it was compiled, and its start threw away what it reads. One unknown list of
columns then covered another.

**Fix.** Every job is compiled before it is recorded: see [one start](../../design/access/one-start.md). Unknown columns are
marked with their job, so they cover no others.

**Test.** `tests/access/test_line.py`, and `test_unknown_columns_stand_for_no_others`.
