# A damaged file failed its job only after a minute and a half

- **Found by.** The tests of earlier releases' faults in Parquet pages, which wait 30 s.
- **How it showed.** A job on a file with a damaged page said that it waited for its table's files to settle, for over 30 s.
- **Cause.** A file is taken to be damaged only once its table has been listed whole, and a watched folder is listed whole
  every 16 s. That wait was also taken for trouble with the table, which [earns five more tries](job-failed-as-its-files-came-back.md).
- **Fix.** The job asks for a whole listing at once, and only a real problem earns more than one further try.
- **Test.** `test_a_damaged_file_waits_for_no_periodic_listing_and_is_read_only_once_more` in `tests/tables/test_waiting.py`.
