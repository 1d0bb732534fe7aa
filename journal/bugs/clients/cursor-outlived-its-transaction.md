# A cursor outlived its transaction

**Found by** an independent test of the clients.

**How it showed.** After `COMMIT; BEGIN` in one message, or `COMMIT AND CHAIN`, a cursor still gave rows, and its name
could not be declared again.

**Cause.** Portals were closed only when the client was told that no transaction was open.

**Fix.** The statement that ends a transaction closes them.

**Test.** `test_a_cursor_does_not_last_into_the_next_transaction` in `tests/postgres/test_fetching.py`.
