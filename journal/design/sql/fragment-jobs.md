# How a graph of fragments became a job

**The problem.** The plan, the exchange and the task set could run a join, but a job is more than that. It pins tables, lists the chunks
behind its answer, obeys grants, is reused, explained and verified. All of those knew only one plan, or stages of one plan each.

**Which queries take the new path.** At first, only those that the old front end refused, and those whose stage outgrew
`limits.lookup_mb` while they ran. So no query could lose a rollup or an early answer. That gave 30 of 30 everyday joins and windows
right, against 13. But the three slowest of them were those that ran their stages first, and only then began again. They are now
sent to fragments at the start.

A table that may still prove to be a lookup is tried as one first. To send it to fragments at once was simpler, and was rejected:
a lookup's rows keep their files' order, so `row_number() OVER ()` would have changed for tables of 32 to 256 MB.

**Listing the chunks.** Each scan is listed as a stage of the snapshot. A new field for other tables would have needed changes in
every client, the withholding of hidden views, and the checks of a stream. The stages needed none.

**A PIVOT with no list.** A first graph finds the values, and the query is then planned in the same job. To wait for them at submit
would have held the reply for a whole join. Ties are broken by the columns that are read, so over a window or a `LIMIT` the first
graph could keep other rows than the second, and a column would be lost. Those stay refused.

**Verifying.** Only the last option was built.

| Option | Verdict |
| --- | --- |
| Fetch each scan's rows to the client, and run the graph there | The client would need memory for the tables, and a second runner. |
| Run the job again, and send its answer | Pages are stored only for a job that is running, and the answer may be gigabytes. |
| Run the graph again with nothing pruned, and end it in checksums | It costs one more run and a few bytes. It finds lost, repeated, changed and mismatched rows, and bad pruning. It does not check the rows' order. |
