# A COPY's state and its output disagreed

**Found by** an independent test of sources and outputs.

**How it showed.** A job that failed on S3's quota published its rows later. One that was whole failed after a failover.
Of 33 cancelled ones, 21 left their output.

**Cause.** Files were put in place before the ledger had chosen between success and a cancel. In S3 the decision was an
object, which even a clean-up carried out.

**Fix.** A worker first prepares a plan, which publishes no row. One commit then names it in the staging's record and
swaps the job's progress. After that the rules refuse a cancel, a failure and a move, and any owner only carries out the
plan, waiting through refusals. A folder's rename that is refused is first made impossible, by renaming the plan away,
and only then does the job fail. It also fails if no worker finds the staged files.

**Cost.** One more call to a worker, one blob and one commit for each `COPY`. A job waits for as long as S3 refuses.
Workers have new messages, and a staging's record has two new fields.

**Tests.** `tests/unload/test_stores.py`, and those on a cancel and on the next owner in `tests/unload/test_copy.py`.
