# Uploads and made tables were worked on in the main process

**Found by** a review of what runs on event loops.

**It showed** as 4 s of CPU in the main process and on a gateway's loop, for an upload of 15,000 tiny batches.

**Cause.** The rows crossed to the main process as a table, which each loop encoded or decoded. It also retyped them,
made tables of answers, left out hidden columns, widened ENUMs and had DuckDB describe schemas.

**Fix.** Each is an errand (`coordinator/errands.py`), which a planner's executor runs under its limits. The main process
reads only a lookup's schema. A purge, an upgrade and the read of a small table of files still use its threads.

**Cost.** An upload needs a planner, and its bytes cross to one and back.

**Test.** `tests/e2e/test_costly_inputs.py`.
