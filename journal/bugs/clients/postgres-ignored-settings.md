# A time zone was accepted and ignored

**Found by:** An independent test of Postgres clients.

**How it showed:** `SET TIME ZONE INTERVAL '+09:00' HOUR TO MINUTE`, and `SET LOCAL` before a query in one message, left
days in UTC. Savepoints did not scope settings.

**Cause:** The statement was split at its `TO`, and any name was remembered. There was no implicit transaction.

**Fix:** A setting's name must be a name. Those that would change an answer and cannot be honoured are refused. Implicit
transactions and savepoints scope settings.

**Test:** `tests/postgres/test_transactions.py`.
