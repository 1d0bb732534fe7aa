# A sum of 50 columns was refused

**Found by** trying a long divisor on 0.4.0 and on the newest code.

**Cause.** The rule for intervals asked for the types at every `+`. DuckDB writes no plan deeper than 256, and each mark adds to the depth.

**Fix.** What is plainly a number needs no plan. A plan that is too deep is made in turns, each with a twelfth of the levels marked.
So 150 terms pass, and 60 where their types matter, of which 0.4.0 took 40.

**Test.** `test_a_long_sum_is_not_too_deep_to_be_given_types` in `tests/postgres/test_meaning.py`.
