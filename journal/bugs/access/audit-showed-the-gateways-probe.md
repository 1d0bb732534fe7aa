# A refused statement was audited as the gateway's probe

**Found by** an independent test of the latest fixes.

**How it showed.** Over Postgres, a statement that named `user` and a private table was recorded as a `describe_query` of SQL
that nobody had sent. There was no `query` record, and a `CREATE` had lost its first words.

**Cause.** The probe was denied and recorded, and that ended the statement before it was sent.

**Fix.** A probe for `user` or for a quotient is not recorded. If it is denied, the statement goes on, to be refused itself.

**Test.** `test_a_refused_statement_over_postgres_is_recorded_as_itself` in `tests/access/test_audit_of_refusals.py`.
