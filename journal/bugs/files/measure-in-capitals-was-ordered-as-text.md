# A measure with a name in capitals was ordered as text

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** The greatest `VERIFIED_CLICKS` was '900' beside '1200'.

**Cause.** A list of names decided whether digits were a label, and `VER` was on it.

**Fix.** The list is gone. Such a column stays text, and a query that orders it is refused.

**Test.** `tests/tables/test_doubtful_order.py`.
