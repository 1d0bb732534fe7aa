# A stated type on a lake's partition column was a bare cast

**Found by:** An independent test of clients and connectors.

**How it showed:** A `DATE` or `TIMESTAMP` partition that was stated `TIMESTAMPTZ` took the job's zone, where a
stored column is in UTC. `05-03-24` was a date in the year 5, and `1.5` was the integer 2.

**Cause:** Only the text of plain folders was held to its stated type, and a scan cast the log's text as it was.

**Fix:** A log's values meet the same check. Those of a column of dates, or of times with no zone, are read as UTC.
A table that an earlier release stored is checked at its upgrade. It does not hold the log's types, so until its
next commit a string with no offset is read as UTC, and not refused.

**Test:** `test_a_partition_takes_a_stated_type_as_a_stored_column_does` and
`test_a_partition_must_hold_a_value_of_its_stated_type`, in `tests/tables/test_misreading.py`.
