# `verify` rejected a NaN in a struct or a list

**Found by:** An independent test of early answers.

**How it showed:** A right exact answer with `{'rate': 0 / 0}` was said to differ.

**Cause:** Nested columns were compared by Arrow, for which NaN differs from itself.

**Fix:** Structs, lists, maps and unions are compared member by member. It costs nothing.

**Test:** `tests/estimate/test_repeating.py::test_a_nested_nan_matches_itself_and_nothing_else`.
