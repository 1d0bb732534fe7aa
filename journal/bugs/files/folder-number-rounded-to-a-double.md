# A folder's long number was rounded

**Found by:** An independent test of file readers.

**How it showed:** `id=9007199254740993/` gave another number, where other files stored `id` as a DOUBLE.

**Cause:** The check for long numbers beside floats looked only at stored columns.

**Fix:** It also looks at folders' values, and refuses the table.

**Test:** `test_a_folders_long_number_is_not_rounded_to_a_stored_double`, in `tests/tables/test_copies.py`.
