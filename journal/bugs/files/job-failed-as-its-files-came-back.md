# A job failed as its files came back, and ignored its deadline meanwhile

- **Found by.** An independent test of jobs whose files change.
- **How it showed.** A table's folder was away for 3 s. The job waited, and then failed with `it is missing`. While a file
  was being rewritten, a job with a deadline of 3 s ran for 25 s, and had no message.
- **Cause.** A file that the table still had unchanged was taken to be damaged. And only a planner heeds a deadline, but
  a job has none while its coordinator looks at the files.
- **Fix.** Such a job starts again on the same version: up to five times if its table was seen to be in trouble, and
  otherwise once. So a damaged file costs one more try before its job fails. The wait has a message, and ends at the deadline.
- **Test.** `tests/tables/test_waiting.py`.
