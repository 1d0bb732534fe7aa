# Wide groups were sent to the coordinator

- **Found by.** An independent test of large state.
- **How it showed.** 1.4 million groups with a 1.5 KB text took the coordinator to 6 to 8 GB, and the job failed there.
- **Cause.** A run was sent if its rows were few enough, whatever their width.
- **Fix.** A run must also fit 128 bytes for each row that it may have. A first try allowed 32, which made ordinary
  distinct counts stay on the workers, and so out of early answers.
- **Test.** `test_a_run_of_few_rows_is_held_if_they_are_wide`.
