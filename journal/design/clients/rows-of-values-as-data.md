# The rows of VALUES as data

**Problem.** dbt sends a seed as 10,000 rows in one statement, and pandas a whole frame. A query may take 64 KB, because its tree is bound
several times and its text is kept in the ledger.

| Option | Why not, or why |
| --- | --- |
| Raise the limit | Each value is several nodes of a JSON tree that the translation walks many times. Not built. |
| Upload the rows as a blob that the job reads | It needs a new lease, and the audit log and purges would not see the values. Not built. |
| Split the statement, and write plain values as one text | Chosen. It needs no new format, and the transaction makes the parts atomic. |

A column of that text gets the casts that its values were written with, and then its own, so the same rules translate both paths.
The differential test sends both. If any value is an expression, the rows go as they were written, in parts of 64 KB.

**Measured,** on a busy machine. With dbt 1.10, a seed of 10,000 rows and nine columns took 48 and 67 s, against 48 and 45 s on
PostgreSQL 15, so most of that is dbt's own. Three incremental models over three runs then had Postgres's rows.
