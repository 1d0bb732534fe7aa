# `quoted_numbers` merged the versions 16.1 and 16.10

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** Two distinct values in place of three.

**Cause.** Every key that was not on the list of names became a number.

**Fix.** A key that a file spells one number in two ways under stays text. Two spellings that lie only in different files are
still merged.

**Test.** `tests/tables/test_doubtful_order.py`.
