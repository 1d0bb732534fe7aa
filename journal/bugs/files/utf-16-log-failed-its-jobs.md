# A UTF-16 log failed its jobs

**Found by** an independent test of clients and text files.

**How it showed.** A UTF-16 CSV file was appended to, as PowerShell does. Its jobs waited 60 s and failed with "it has changed".

**Cause.** The end of the whole lines was sought as a bare `\n`. In little-endian UTF-16 a zero byte follows that, so the
table's chunk never seemed to end with a line. In big-endian, half of another character could pass for a line end.

**Fix.** The byte-order mark, which every UTF-16 file that is taken has, tells what a line end is. It counts only at an even place.

**Test.** `test_lines_may_be_added_in_utf_16` in `tests/tables/test_growing.py`.
