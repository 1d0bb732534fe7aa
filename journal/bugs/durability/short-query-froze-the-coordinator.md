# A short query froze its coordinator

**Found by** an independent test of one user's effect on others.

**It showed** as a wait of 23 s for all users, and 1.4 GB in the main process, for four nested `CASE x` in 1,300
characters.

**Cause.** A short text was parsed on the main process's event loop, and the parser copies the operand for each `WHEN`.
The search for a `COPY`'s path and for `PIVOT`s, on the same loop, was quadratic in the tokens.

**Fix.** Every text is parsed in an executor, under the limit on compiling. The path is found in one pass, and a long
text may have 16 `PIVOT`s.

**Cost.** One more call to an executor for each submit that does not name just one table of files.

**Tests.** `tests/e2e/test_ending.py`.
