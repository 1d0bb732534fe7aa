# The check of a divisor can take a query past its size

**Found by** an independent test of the check for a division by zero. It is still open, with an expected failure in
`tests/postgres/test_meaning.py`.

**How it shows.** Over Postgres, `WHERE id IN (6,000 ids) AND f / n > 0.1` takes 42 KB, and is refused for taking over 65,536 bytes.
So is a chain of ten divisions by columns. A divisor of over 150 terms is answered, but never early. Dividing by `nullif(n, 0)` avoids all three.

**Cause.** The check repeats the dividend and the conditions beside it, and the limit holds for the text that results. A large divisor
is named once in a lambda, which has no bounds.

**Not taken.** Leaving out the check in a large query would put a wrong value in the place of an error. Naming the conditions once would
hide them from pruning. Testing the dividend's parts for null would not bind where the dividend is a group's key.
