# A far expiry broke the list of tokens

**Found by** an independent test of the operator's tools.

**How it showed.** Once a token that expires after the year 9999 had been used, every `foresum tokens list` crashed.

**Cause.** Python has no such date.

**Fix.** It is listed as "after 9999".

**Test.** `tests/cli/test_far_tokens.py`.
