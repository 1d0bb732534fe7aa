# Estimates passed for certain where they were not named as columns

- **Found by.** An independent test of the core. All but `COLUMNS` were found while fixing that.
- **How it showed.** `WHERE COLUMNS('total') > n` over stages was ready with the wrong regions, and none in doubt.
- **Cause.** Only the names of columns in conditions were checked. That missed `COLUMNS`, a lateral subquery or table function
  that reads an estimate, `unnest` of one, and `s.*` of a struct of them. An unnested struct also shifted the columns.
- **Fix.** Each of those is answered only at the end. `USING`, `NATURAL` and whole rows already were, `#1` is refused, and
  `x.f()` is spelt out beforehand.
- **Cost.** A condition with `COLUMNS` has no early answers even if it picks only keys.
- **Test.** `test_there_are_none_where_an_estimate_decides_the_rows`, in `tests/stages/test_bounds.py`.
