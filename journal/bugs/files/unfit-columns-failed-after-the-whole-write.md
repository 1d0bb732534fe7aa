# A tuple or a dotted name failed after the whole write, and a long integer named no column

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** The jobs failed at their ends, in the libraries' words.

**Cause.** The check at the submit looked only at leaves and at top-level names.

**Fix.** It walks every field. An integer of 39 digits can only be found as it is written, and is refused by its column's
name.

**Test.** `tests/writes/test_iceberg_files.py`.
