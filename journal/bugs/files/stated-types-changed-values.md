# A stated or widened type changed values

**Found by:** An independent test of file readers.

**How it showed:** Fractions were rounded to a stated integer. Parquet text lost its offset. DECIMAL(38,18)
was rounded beside doubles. Durations of two units were added up.

**Cause:** The checks covered only bare numeric columns, and scales of one digit. Nothing compared units.

**Fix:** Offsets are kept, and the rest are errors, at any depth. For files that an older
release inspected, see [their units](old-durations-mixed.md).

**Test:** `test_a_parquet_value_must_fit_its_stated_type`,
`test_a_decimal_of_many_places_is_not_rounded_to_a_double`, `test_durations_of_two_units_are_not_mixed`, in
`tests/tables/test_odd_text.py`.
