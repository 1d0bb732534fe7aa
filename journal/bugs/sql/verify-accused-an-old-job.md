# `verify` accused a sound job of an earlier release

**Found by** an independent test of upgrades.

**How it showed.** For a share of a total that 0.2.0 had run, it said that a stage "was not run with the results of the stages before it".

**Cause.** It cuts the query up again, and this release writes that stage otherwise.

**Fix.** For an earlier release's job it then raises, and says that it cannot be recomputed.

**Test.** `tests/stages/test_verifying.py`.
