# An array's numerics passed for floats

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** `array_to_string` of quotients lacked their places, and an item that was taken out again rounded as a float.
So did a numeric that was cast to `numeric` once more, as text. One that bounded a slice rounded to even.

**Cause.** Kinds were not traced through arrays, and a cast was taken to mean that its operand was a float.

**Fix.** `items_of` traces an array's items, through views too. Their text is refused wherever a single one's would be.

**Test.** Lines of `tests/postgres/meanings.sql`.
