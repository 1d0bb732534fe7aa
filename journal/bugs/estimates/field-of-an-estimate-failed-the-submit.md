# A field of a stage's aggregate failed the submit

**Found by** an independent test of early answers.

**How it showed.** `x.best.id` beside another stage failed with "invalid literal for int()".

**Cause.** A field of a struct was taken for the mark that stands for a stage's column.

**Fix.** A field of an estimate has no bounds, so the query is answered at the end.

**Test.** `test_there_are_none_where_an_estimate_decides_the_rows` in `tests/stages/test_bounds.py`.
