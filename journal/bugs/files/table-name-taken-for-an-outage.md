# A missing Iceberg table named `ServerError` was reported as an outage

**Found by:** An independent reading of this round's fixes of lakes.

**How it showed:** Adding it raised `Unavailable`, which is tried again, and not `TableError`.

**Cause:** Outages are known by an error's words, and the error quoted the table's name.

**Fix:** A catalog's `NoSuch…` errors never pass, and the source's own path is left out of the words that are searched.

**Test:** `test_a_tables_name_is_no_sign_of_an_outage`, in `tests/tables/test_iceberg_catalogs.py`.
