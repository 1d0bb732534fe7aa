# The web page could not delete, and led users to repeat an `INSERT`

**Found by** an independent test of the page in a browser, and one of writes.

**How it showed.**

- A `DELETE`, a `TRUNCATE` or a rename was refused for want of the header `Foresum-Since`.
- After a reload during the submit of an `INSERT`, the editor showed it as never run. To run it gave two rows.
- An `INSERT` that read its own table was followed by "t has changed since this answer. Run it again to see."
- A cancelled `CREATE TABLE AS` showed a blue "Ready" and its rows.

**Cause.** The page predates those statements. It sent a revision only for `CREATE` and `DROP`, kept a submit's id only in memory, and
drew every job as a query.

**Fix.** The id and revision of an unanswered submit are kept beside the draft. A write has its own verdict: "Writing", "Done" with
its count of rows, or "Not done". It is never told to run again.

**Open.** The time left can be several times out, the pool's count of running jobs includes those in line, and busy workers can show as idle.

**Tests.** The first two in `tests/web/test_statements.py`. One runs each kind of statement with its reply lost and a reload.
