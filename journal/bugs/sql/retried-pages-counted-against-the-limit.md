# Pages that were stored again counted against `result_mb`

- **Found by.** An independent test of large state under faults.
- **How it showed.** An answer of 138 MB failed as larger than the limit of 200 MB, after its planner was killed while
  pages were being stored.
- **Cause.** A coordinator added up every page that a job had ever stored: those of earlier epochs, of failed and
  duplicated tasks, and of inner stages.
- **Fix.** Each page now says which answer, part and attempt it belongs to, which changes the protocol. Only the largest
  attempt at each part of one answer is added up.
- **Test.** `test_pages_that_are_stored_again_count_once_against_the_limit`.
