# Times in text changed under a stated type

**Found by:** A search for more cases like Parquet text that lost its offset.

**How it showed:** In a stated `STRUCT(t TIMESTAMPTZ)` of JSON, a time with no offset took the job's zone. In a
`TIMESTAMP[]`, and in Parquet text stated `TIMESTAMP`, an offset was dropped. `01-03-26` was the year 1.

**Cause:** Only a bare column of CSV or JSON was held to a spelling. The rest went to DuckDB's cast.

**Fix:** `has_odd_times` finds them at any depth, for all formats and for folders, and they are errors.

**Test:** `test_text_that_its_type_would_change_is_refused` and `test_parquet_text_keeps_to_a_type_with_no_zone`,
in `tests/tables/test_stated_values.py`.
