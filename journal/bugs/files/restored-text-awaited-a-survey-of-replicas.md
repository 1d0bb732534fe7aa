# A restored 0.4.0 table with a stated time awaited a survey of its replicas

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A worker was drained after the upgrade, and a backup from before it was restored. Every job of a CSV
table with a stated `TIMESTAMP_MS` failed, and so did a refresh with `forget_absent`.

**Cause:** The restored table knew of no replica, so it marked the file for a survey. Only a replica was left, which no
survey can read.

**Fix:** A file is marked only while a worker that has its original is connected. Otherwise the upgrade waits, and checks
a replica once the repair has named it (`coordinator/catalog/sources/rechecking.py`).

**Test:** `test_no_survey_is_awaited_of_a_file_that_may_have_only_replicas`, in `tests/tables/test_converted_rows.py`.
