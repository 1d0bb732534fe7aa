# `foresum explain` carried out a DROP

**Found by** a reading of the manual against the code.

**How it showed.** `foresum explain 'DROP TABLE t'` dropped the table, and then deleted the job that said so.

**Cause.** The command runs its SQL to rank chunks, and did not look at its kind.

**Fix.** It refuses `CREATE` and `DROP`.

**Test.** `test_explain_runs_no_statement` in `tests/stages/test_effects.py`.
