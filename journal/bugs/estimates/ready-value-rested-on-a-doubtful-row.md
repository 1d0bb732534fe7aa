# A ready value rested on a row that was in doubt

- **Found by.** An independent test of the core.
- **How it showed.** The top region's average price over the whole average was ready at 1.667, in [1.656, 1.676]. It is 0.867,
  for another region came top. 10 of 16 such answers were that far off.
- **Cause.** A row took the bounds of the stage's row that it was made from, and was only marked `in_doubt`. That is right if
  the two would leave together. It is wrong for a scalar subquery or an outer join, where the row stays. It is also wrong where
  another takes the place unnoticed: a cross join with a top 1, a label in place of the key, or a stage that hides a key.
- **Fix.** Such a row keeps its bounds only if it shows all the doubtful row's keys, itself or through equalities. Stages
  with rows in doubt or contenders also make `unseen` null: it could be 0 while a row might enter.
- **Cost.** Those answers are ready later, when the doubt ends. That includes a top 10 by id that shows only names, if its last
  place is close. Its share of a total, shown with its keys, is as early as before.
- **Test.** `test_a_value_that_may_outlast_a_doubtful_row_has_no_bounds` and the two after it, in `tests/stages/test_bounds.py`.
