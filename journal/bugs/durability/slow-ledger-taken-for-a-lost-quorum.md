# A slow ledger was taken for a lost quorum

- **Found by.** Runs of `python -m faults overload` on a loaded machine, and with the whole cluster under `taskset`.
- **How it showed.** With a load of 80 on 32 cores, one run in four failed because one `/health` said `it cannot reach a
  quorum`. On two cores none did. On one core, shared with that load, all three said so for a minute, and one had no
  answer from its ledger for 24 s. Every probe that failed had timed out, and etcd refused none for want of a leader.
- **Cause.** A probe had 0.5 s for two round trips. The same verdict ended clients' slow calls, which were sent again
  elsewhere. And each try of a read was cancelled when its time was up, which closed its connection, so that the next had
  to make a handshake first, in as little time.
- **Fix.** Earlier tries of a read go on while it is sent again, and the first answer counts. `/health` waits 2 s, unless
  etcd refuses. A slow call waits 0.5 s, or three times what the last probe took. The cost: `/health` takes 2 s to fail
  where its own etcd is paused.
- **Still open.** With three coordinators, three workers and the clients on one shared core, a turn of a coordinator's loop
  takes 0.5 s. There, in one run each, false losses fell from 15 to 4, but `/health` went unanswered 9 times against 3, 155
  jobs changed owner against 62 at a lower rate of arrivals, and new jobs were still slow after 30 s. No answer that was
  checked was wrong. A beat still has 0.5 s to commit. To let late beats land was rejected: they are each coordinator's
  clock, so a bunch of them would accuse the others. A build on 1,000 workers was not tried. The false losses were
  [ended later](../../design/durability/slow-coordinators.md#load-that-looked-like-a-lost-quorum).
- **Test.** `tests/durability/test_slow_ledger.py`.
