# Long statements and vast options held up event loops

**Found by** a review of what runs on event loops.

**It showed** as 15 s of CPU for an `IN` of 5,000 parameters from psycopg, 9 s for nine mistaken statements of 60 KB, and
4 s for a grant with 45 MB of JSON.

**Cause.** All the tokens were searched for each parameter. A statement was lexed many times, on both loops. Only a
query's JSON had a limit below that of uploads.

**Fix.** Parameters are found in one pass. A text of over 2,000 characters is lexed in an executor, or on one thread of
its gateway. Routing reads only its first word. JSON of over 1 MB is refused before it is decoded. Masking a text for the
audit log is still on the main loop, and is linear in at most `limits.query_bytes`.

A refused query is also still lexed for that log, on a thread of the main process. The nine statements so take about
1.5 s, which is the test's limit. With that lexing as an errand, the test had not ended when it was stopped, so it was undone.

**Cost.** One more call to an executor for a long statement that is no plain query.

**Test.** `tests/e2e/test_costly_inputs.py`.
