# A file that is replaced while it is read fails an add

**Found by** an independent test of the fixes for rotated logs.

**How it shows.** An exporter replaces 60 CSV files in turn, ten a second. About half of all adds are refused, as a file "is still
being written", and now and then a refresh leaves one as it was. 0.3.0 does the same. No answer is wrong, and a second try may pass.

**Cause.** A text file is opened by its path several times, so what was found holds only if the path kept one file throughout.

**Why it is open.** To read it again was weighed, and not tried. A log that is renamed while it is read looks the same, and the add
would then succeed [without its old lines](rotation-to-an-unlike-name-lost-rows.md), where now it is refused.

**Test.** `test_an_add_takes_a_file_that_is_replaced_while_it_is_read` in `tests/tables/test_exporters.py`, which is expected to fail.
