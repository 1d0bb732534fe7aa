# A rate in a view that Python made passed for an integer

**Found by** an independent test of clients. 0.4.0 answered it.

**How it showed.** `rate / 2` was refused as a division of integers.

**Cause.** The view's `count(x) / count(*)` was read by Postgres's rules.

**Fix.** A column that is a `DOUBLE` is never whole.

**Test.** `test_another_clients_quotient_of_integers_is_a_float` in `tests/postgres/test_meaning.py`.
