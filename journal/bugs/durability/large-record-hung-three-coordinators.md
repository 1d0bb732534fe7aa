# A large record hung a submit, and a restore

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** On three coordinators, `SELECT *` or a view of a table whose columns' names took 2 MB never returned. One
coordinator took both, and its backup then never finished restoring into three.

**Cause.** etcd refused any commit of over 1.5 MB. That was taken for a passing fault, and tried again for ever. Nothing bounded
a job's list of the columns that it reads, or a view's list of types.

**Fix.** A job whose list takes over 512 KB is recorded as reading all that its user may. A new record of a job, view or table
is refused by name past 4 MB, on either ledger. An earlier release's backup may have one of 9 MB.
Past that it restores only into one coordinator, and is refused by name for three. A commit is allowed time
for its size, and so are the pages that a coordinator reads as it starts.

**Tried.** A higher limit in etcd alone. On a busy machine a commit of 6 MB took 2 s, and was cut off at each try. With a limit
of 64 MB, etcd 3.4.23 took a record of 12 MB, and then no member could read its log again.

**Tests.** `tests/durability/test_large_records.py`.
