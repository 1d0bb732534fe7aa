# The command showed a traceback on a full disk

**Found by** an independent test of the clients.

**How it showed.** `foresum query ... > file` ended in Python's traceback when the disk was full.

**Cause.** Only a file that the command opened itself had its errors put into words.

**Fix.** A lack of room or quota, anywhere in a command, is told in one line, with the status 1.

**Test.** `tests/cli/test_output_mode.py`.
