# Faults at each step of a commit

`python -m faults commits` sends 53 writes in a round: one for each step of a Postgres transaction, an `autocommit`
table, a view, a drop, a job's table, an upload, and a `COPY` to a folder and to S3. A hook in the nodes holds each at its
step. A write that is not waiting there when the fault strikes fails the run.

**What did not work.**
- Faults at random moments, as in `tests/faults/test_told.py`, seldom meet a step that lasts a millisecond.
- At first a hold ended when the product's own timeout cancelled it, so writes moved on before the fault. Now a call that
  is given up on stays on its way, and arrives late.
- A staging folder whose job was never recorded stays for two minutes. So leavings are awaited once, and not each round.
- Any unknown outcome in the round of cancels was at first a finding. But on a busy machine the first writes are held for
  longer than a client keeps trying, and unknown is then the truth. It was then a finding only within those 10 s.
  A review found that this spared 40 writes of 53, with every held commit, as a round takes 20 s to send. So doubt after
  10 s is now excused only if it came before the cancel, or names the ledger's refusal, which is what a hold causes.
- Writes were released 2 s after their cancels were begun, which a slow handshake could miss. Those 2 s now start once
  Postgres's cancels have been delivered.

Two runs of all 14 faults checked 1,484 writes, and found no client that was told an untruth.

SeaweedFS once ended as it started. Its log was lost, but its ports came from the range that any new connection may take,
so they now come from below that.

**The plant** grants a cancel at any step, while the commit goes on. It is caught for every kind that Postgres sends.
