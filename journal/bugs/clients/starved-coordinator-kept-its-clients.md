# A coordinator that was too slow to say so kept its clients

**Found by** `python -m faults slow --harm starved` on a busy machine.

**It showed** as a p95 to ready of 4.5 s, 15 s into the fault, against 0.57 s as usual. The limit is twice the usual figure. The others
had called it slow within 4 s, and taken its jobs and the lead of etcd.

**Cause.** A client learns that a coordinator is slow only from that one's own `/health`. On a core that other work shares too, the
reply takes longer than the client waits. So a third of all new connections went on trying it first. The failed run did not record
its health checks. With 70 rival loops in place of 19, every one timed out.

**Fix.** A health check that times out counts as one that says slow, for the whole process, until one says otherwise. With 70 rivals,
p95 after 15 s fell from 3.68 s to 0.42 s, against 1.18 s and 0.75 s as usual. Each figure is one run.

**Cost.** A coordinator that was paused for over 3.5 s is tried last for up to 5 s after it resumes.

**Test.** `test_so_is_one_that_is_too_slow_to_say_so`, in `tests/client/test_slow.py`.
