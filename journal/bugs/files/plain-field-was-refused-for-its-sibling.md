# A plain field could not be ordered beside a quoted id

Found by an independent test of tables' files.

**How it showed.** `max(u['name'])` and `max(u->>'name')` were refused, because `u.id` was digits in quotes.

**Cause.** Only `struct_extract` narrowed a value's doubts to one field.

**Fix.** A constant subscript and a plain JSON path do too. Any other path, or one through a map, may reach any field.

**Test.** `test_other_text_is_ordered` in `tests/tables/test_doubts_handed_on.py`.
