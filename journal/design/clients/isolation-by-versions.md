# Isolation by versions

**Problem.** `REPEATABLE READ` and `SERIALIZABLE` were ignored, which lost and doubled rows.

| Option | Why not, or why |
| --- | --- |
| Refuse both | Tools that only read ask for them as they connect or begin, and work today. |
| Keep the old versions for the transaction | It needs leases on blobs and files, and a file that its user has deleted cannot be kept. |
| Move the snapshot on while nothing that was read has changed | It is serializable, but shows rows that Postgres would not. |
| Compare the ledger's revisions | A synopsis or a grant changes an entry too, so a fresh table would nearly always conflict. |
| Compare versions of the rows | Chosen. |

None of the others was built. The first query takes the version of every table. Each job notes those that it pinned, and the gateway
compares them. A commit expects the entries of the written tables that were read, in its own compare-and-swap.

A table of files has no transactions, and a submit itself may refresh it. So it is held from its first read, and not at the commit.
Otherwise `INSERT INTO daily SELECT ... FROM events` could never commit beside a growing table.

**Cost.** Two more calls for a first query, and one for each later one, only at these levels. Both levels fail more often than in
Postgres: on a second read of a changed table, and `REPEATABLE READ` on a skew of writes too.
