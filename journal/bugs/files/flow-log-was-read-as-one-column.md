# A log with spaces between its fields was read as one column

Found by a second trial of faults that 0.6.0 had mended.

**How it showed.** A VPC flow log was added as one column of text, with no warning.

**Cause.** A space was not among the rare separators, as words have spaces too.

**Fix.** It is one if each line has as many, over three fields, and one of those is always a number.

**Test.** `tests/tables/test_stated_text.py`.
