# An unbuffered command lost rows, and exited with 0

**Found by** an independent test of the clients.

**How it showed.** With `PYTHONUNBUFFERED=1`, as many containers set it, `foresum query --format csv` gave 5,211 rows of 50,000 when it
was suspended and resumed while it wrote to a pipe. A full disk did the same.

**Cause.** Standard output is then a raw file, whose `write` may take only part of its bytes. Nothing looked at the count.

**Fix.** Every command buffers standard output, by lines for text.

**Test.** `test_an_unbuffered_command_loses_no_row_when_it_is_suspended` in `tests/writes/test_clients.py`.
