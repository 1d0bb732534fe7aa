# A long fraction in a JSON list of mixed items was rounded

**Found by** the tests of the fix for numbers that are just out of range.

**How it showed.** `{"x": ["a", 12345678901234567.88]}` was read with `12345678901234568.0`. With the two items in different rows, the
file was refused, with the remedy.

**Cause.** Such numbers are found by writing `true` over them, and seeing which part of the row's structure changes. A list of mixed
items is `JSON` either way.

**Fix.** A row that has both a mixed list and what looks like such a number is parsed in Python, which tells where the number is.
An independent check found that this refused `nan` and trailing commas, which DuckDB takes. Those are now taken out first.

**Test.** `test_a_long_fraction_in_a_list_of_mixed_items_is_not_rounded` in `tests/tables/test_copies.py`.
