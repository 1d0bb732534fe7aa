# A write that stood seemed undone

**Found by** a reading of every error that can follow a commit, and a trial of `AND CHAIN`.

**How it showed.**
- A refresh, or a repeated submit of a statement, was denied after it had taken effect, if its table was revoked between.
- Python raised a bare `Denied`, `NotFound` or `Unavailable` as it followed a `COPY` or a `CREATE TABLE AS` that went on.
  It also took the refusal of a second attempt at a `COPY` for the fate of the first, and a refused connection for
  proof that nothing was sent, though that coordinator had just answered 202.
- The command exited with 130 after a Ctrl-C that came too late, and with a bare error if it could not save its report.
- A Postgres cancel that was held up for over a second also ended the connection's next statement.
- Outside a block, `COMMIT AND CHAIN` opened one, so later `autocommit` writes were answered but never committed.

**Cause.** Each checked the right to see an outcome, or lost sight of one, and then spoke as if of the write itself. The
cancel named the connection, and not the job.

**Fix.** A write that is recorded is answered as done, with nothing of its tables. Every error in following a write's
job says whether the write has taken effect or may. After a late cancel the command follows the job to its end. The cancel
names its job. `AND CHAIN` outside a block is `25P01`, as in Postgres.

**Cost.** A denial that follows an unanswered attempt now says that the write may yet take effect, even where it cannot.

**Tests.** `tests/client/test_writes_told.py`.
