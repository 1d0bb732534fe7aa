# Bytes with two meanings were read with no word

**Found by:** An independent test of the known issues.

**How it showed:** A killed writer's `12`, cut from 123456, was the least price. A spreadsheet's `,,,,` was a row, a
lone file of words lost its first row, and a JSON `"NA"` was null.

**Cause:** Each is also what an ordinary writer saves for the other meaning.

**Fix:** A CSV file is refused if it alone lacks a last line end, and its last value is shorter than all of at least 49
above it. The other cases keep their documented reading, and the table's warning names the file and the remedy. Refusing
them would turn away ordinary files, so they stay open.

Three more have no sign in the bytes at all. A folder in mid-compaction does hold its rows twice. Any fixed number of
listings can be dodged by a moving file. A page with no checksum can be checked only against a stored hash of every
column chunk, which was not built.

That refusal was later undone: see whole-file-passed-for-cut.md.

**Cost:** `Dialect` has three new fields. Stored files get the warnings only once they are inspected again.

**Test:** `tests/tables/test_named_doubts.py`.
