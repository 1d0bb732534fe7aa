# Where the audit log lives, and how a record gets there

## The problem

An analyst read a column of e-mail addresses and deleted the job, and nothing was left of it. A record must survive
the loss of a minority once its call is answered. But a small job takes two commits, and a third would be felt.

## Options

| Option | Verdict |
| --- | --- |
| A file on each coordinator | It is lost with that disk, and no one coordinator could give the whole log. |
| Gather records, and commit them each second | A crash loses answered reads. |
| A commit for each record | A third commit for every job, and 600 more in a crowd. |
| Count the query's record as its user's read | Free, but it would not say whether they ever fetched the rows. |
| **Put each in a commit that is made anyway** | Chosen. |

A job's record and a table write's are in their own commit, so they exist exactly when the job or the write does.
A read must catch up with the ledger, which on etcd is itself a write through Raft. So its record *rides* on the next
commit to leave, which is often the snapshot that the client waits for. [earlier-benchmarks.md](../../measurements/earlier-benchmarks.md#access-and-the-audit-log) has the cost.

## Keeping the ledger small

Every coordinator mirrors the whole ledger, so records are sealed into Parquet blobs. Sealing adds the blob and then
removes the records, with no lock: a repeat is dropped on reading. Merging small blobs was rejected, since each
removal of a catalog blob raises the fence, which restarts the submits in flight.

Jobs expire without a wall clock, but "400 days" needs one. The fault harness sets clocks wrong, and one such clock
would have erased the log. So a majority must agree on the date. Revoked tokens expire by the same rule.

## Under faults

Two runs of the harness, with three and five coordinators, had 72 faults, 1,290 jobs, 546 table writes and 778
witnessed reads and refusals. No coordinator's log lacked a record. With a planted bug that stores a read's record a
second after its reply, a run of nine faults gave 33 findings.

## What it keeps

A purge must remove a person's address, and that may stand in a query. Rewriting sealed blobs at each purge would
make the log alterable, so values are never stored. The cost is that the log cannot say which person was looked up.

A first version masked values with the SQL lexer, which held the front process for 50 ms on a query of 64 kB.
One regular expression takes 10 ms there, and 0.02 ms on a usual query.

## Tokens

Tokens of the last release have no id, so the id is a hash of the signed part. Hashing the whole token would let
a revoked one return with another spelling of its signature.
