# A statement took effect apart from its job

**Found by** independent tests of statements under faults, and of access.

**How it showed.** A `DROP` that was refused for a misspelt time zone had dropped the table. A cancelled or deposed
`CREATE TABLE AS` still stored its table. A statement under a job id that had been used before said that it was done and
did nothing, or gave the old failure again.

**Cause.** The catalog was written in a commit of its own, with a receipt that was named after the job and outlived it.

**Fix.** The write shares one commit with the job (`JointAttempt`): with its record for a view or a drop, and with its
exact snapshot for a made table. The job is the receipt. A job whose statement has taken effect ignores a cancel. A job
that an earlier release left running only publishes if it has a receipt.

**Test.** `tests/durability/test_making.py`, and the first tests of `tests/stages/test_effects.py`.
