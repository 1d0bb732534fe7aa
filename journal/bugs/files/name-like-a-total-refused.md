# A shop named `Total Wine` got a table refused by chance

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** Of 60 daily files with counts from 0 to 9 for 4 shops, one had that shop's count equal to the sum of
the others. The table was refused, and no option kept the row.

**Cause:** One equal sum in any one file was proof, whatever the label.

**Fix:** A match is still sure if the file has a plain label such as `Total`, or if it is exact to six digits or more.
Any other is noted in the file's shape and settled for the table. The label is a name if another file has it on a row that
is too small to be a total. Otherwise the table is refused, and the message says to state the column as `VARCHAR`,
which keeps the row with a warning. Shapes are used, and files are not counted, since a refresh sees one file of each shape.
A file with such a label costs one more pass of DuckDB, and one for each text column if its labels are noted. This was not timed.

**Why the rest cannot be closed:** A firm named just `Total` that sums the others has the bytes of a total. Letting
another file excuse it, as for other labels, was tried. It kept `Aral,1 Esso,2 Total,3` beside `Aral,5 Esso,4 Total,1`. But it
also took a report's revenue, `East,10 West,30 Total,40`, beside its margins, `East,12 West,18 Total,16`, and so counted
the revenue twice in silence. A refusal is the lesser harm. Stating the summed column as `VARCHAR` keeps the row, and
queries then cast it.

**Test:** `tests/tables/test_doubtful_rows.py`. Still failing: `test_a_firm_named_total_needs_no_option`.
