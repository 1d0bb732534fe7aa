# An answer that outgrew the coordinator's disk was tried for ever

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** The job said `trying again: cannot store on a majority` without end, and kept its pages, so that
  other large answers waited too.
- **Cause.** A full disk counts as a machine's fault, which is waited out. Nothing asked whether the job's own pages
  had filled it.
- **Fix.** Each coordinator notes the most room that a job's pages have found on its disk. When it refuses a page, and
  the answers being stored hold half of that room, it blames the largest of them. The job fails if so many blame it that
  no majority is left. To blame only a job that holds half by itself would leave three such jobs waiting for each other.
  A disk that something else fills is still waited for.
- **Test.** `tests/planner/test_large_answers.py`.
