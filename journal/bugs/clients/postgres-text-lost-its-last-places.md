# A text that is cast to `numeric` lost its digits past 18 places

**Found by** reading the manual, which listed it as a difference.

**Cause.** A column's type is chosen before its rows are read, and DuckDB's decimals have 38 digits. More places would fail large numbers.

**Fix.** A text that would lose a digit fails, if it has over 17 of them.

**Weighed, and not taken.** Failing on any lost digit. A float is printed with up to 17 digits, so most under 0.001 have over 18 places. Of 10,000
random fractions that Python printed, 35 have, so it would fail any query of such a column. These are still rounded, by under 1e-18.

**Test.** `test_a_text_is_not_rounded_to_be_a_numeric` in `tests/postgres/test_meaning.py`, and an expected failure after it.
