# `SET foresum.error = .1` was refused

**Found by** an independent test of the Postgres port.

**Cause.** Options are read as JSON spells numbers, and that needs a digit before the point.

**Fix.** The zero is put in.

**Test.** `test_an_error_target_may_begin_with_its_point` in `tests/postgres/test_meaning.py`.
