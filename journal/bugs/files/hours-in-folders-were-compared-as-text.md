# Hours in folders were compared as text, because of an earlier run

Found by an independent test of the clients.

**How it showed.** With `hour=08` and `09` cached, and then `hour=10`, `hour >= '9'` matched nothing. With no cache it
matched two files.

**Cause.** A refresh keeps a column of text, and a new table has these as numbers.

**Fix.** The table warns of that, and the command then adds it anew. A followed table keeps its type, and refuses a
comparison with a number of another length.

**Test.** `tests/tables/test_doubtful_order.py`.
