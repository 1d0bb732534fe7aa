# The rewriting refused ordinary queries

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** A key of 24 columns was too deep, nested `substr` and a long `IN` of pairs grew past the limit, and an infinity was an internal error.

**Cause.** Each link of a chain had a mark, and templates copied their operands.

**Fix.** A chain of `||` has one type. A template names a large operand once. Pairs with no null in a filter need no rewriting.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
