# A task could lose its session of DuckDB

**Found by** a review of the design, by reading.

**How it showed.** A task that opened a file in a new folder lost its temporary tables, macros and open streams. An
earlier fix had put back only its predicates and its order of joins.

**Cause.** DuckDB fixes the allowed folders when its settings are locked, so a new folder needs a new connection.

**Fix.** `Engine.perform` unwinds such a task and runs it again, with fresh arguments, in the new session. To declare
the folders first would not do, as a replica's or a download's path shows only as it is read. It costs the work done so
far, a few times in a worker's life. After a fatal error of DuckDB's own the engine still connects anew, and the query
that met it fails.

**Test.** `tests/executors/test_sessions.py`.
