# The check of a divisor took a query past its size

**Found by** an independent test of the check for a division by zero.

**How it showed.** Over Postgres, `WHERE id IN (6,000 ids) AND f / n > 0.1` takes 42 KB, and was refused for taking over 65,536 bytes.
So was a chain of ten divisions by columns. A divisor of over 150 terms was answered, but never early.

**Cause.** The check repeats the dividend and the conditions beside it, with their own checks, and the limit held for the text that results.
A large divisor was named once in a lambda, which has no bounds.

**Fix.** The limit holds for what the client wrote, and its rewriting may take four times that. The check repeats copies that have no checks,
so a chain grows with the square of its length. That needs no lambda.

**Not taken.** Leaving out the check in a large query would put a wrong value in the place of an error. Naming the conditions once would
hide them from pruning. A quotient that may be a group's key is still repeated with its check, or it would not match that key.

**Test.** `test_the_check_of_a_divisor_takes_no_query_past_its_size` in `tests/postgres/test_meaning.py`, and the one before it.
