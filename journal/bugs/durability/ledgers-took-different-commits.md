# SQLite took commits that etcd refuses

**Found by** independent tests of limits.

**How it showed.** On three coordinators, a repeated query of 62 small tables was never accepted. A transaction of four
large views ended with an unknown outcome.

**Cause.** etcd takes 128 operations and a request of limited size, and no write within a deleted range. Its refusal was
taken for an outage. A quick job's commit expected two keys for each table.

**Fix.** Both ledgers check those rules in `require_committable`, and raise `Refused`. So does a refusal by etcd itself. A
job on many tables proves them by catching up. A lone coordinator still takes a record of over 4 MB, as 0.2.0 could store
one.

**Test.** `tests/ledger/test_contract.py` and `tests/durability/test_holds.py`.
