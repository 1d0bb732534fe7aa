# A seed of 400 rows was refused, and one of 2,000 dropped the connection

**Found by** an independent test of an analyst's week.

**How it showed.** dbt got 54000 for 22,000 bytes, and `to_sql` lost its connection.

**Cause.** The added casts counted towards `query_bytes`, and a longer message was a fatal error.

**Fix.** The rows of `VALUES` are data: see `journal/design/clients/rows-of-values-as-data.md`. A message that is too long is passed over, and gets 54000.

**Test.** `test_a_seed_of_ten_thousand_rows_is_stored` in `tests/writes/test_loading.py`.
