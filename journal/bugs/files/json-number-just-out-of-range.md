# JSON's `123e307` was infinite, and `1e-324` zero

**Found by** an independent check of the fix for `1e400`.

**How it showed.** The table was added, with other values than its file had. `1e-324` also became `0.0` inside a `JSON` value.
`0.001e310`, which a `DOUBLE` holds, was refused.

**Cause.** A pattern judged a number's range by its exponent alone.

**Fix.** In a row that has an exponent of three digits, or 200 digits in a row, each number is cast. One that becomes infinite or zero
is refused as `1e400` is. A table that has such a file already keeps it until it is added again.

**Cost.** One more pattern is sought in each row, when a JSON file is inspected.

**Test.** The three tests of JSON numbers in and out of range, in `tests/tables/test_copies.py`.
