# A job waited for ever with a chunk that one worker had failed to read

- **Found by.** An independent test of jobs whose files change while workers fail.
- **How it showed.** A file was deleted while the only other worker was silent, and that one never returned. Or a file was
  away for 4 s on one holder, or deleted from it, and the other holder was forgotten. New jobs ended, and the old one never did.
- **Cause.** Whether any worker was left to try was asked only as a failure came, and a worker that had failed was never
  asked again. A job was freed from forgotten workers only if all of a chunk's holders were absent.
- **Fix.** While no other can read a chunk, those that have failed try again every 5 s. A job moves once its table does
  without any absent holder of a chunk.
- **Test.** `test_it_fails_the_job_too_when_the_only_worker_that_has_not_tried_it_leaves`,
  `test_it_is_read_again_while_its_other_holder_is_away` and `test_or_for_one_that_had_the_last_copy_of_a_deleted_file`.
