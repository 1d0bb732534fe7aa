# Submits queued inside the client

- **Found by.** A trace of each try of each submit in `python -m faults overload`, held to three cores of a busy machine.
- **How it showed.** A try took 8, 17 or 25 s, of which the coordinator had it for under 2. So a flood went on arriving long after
  its last job was submitted, and a new job of the same process waited behind it. The check of a table's files was suspected, and took no time.
- **Cause.** A submit ran in a `ThreadPoolExecutor` of its own. All executors of a process start their threads under one lock, and
  hold it until the new thread has run. Short of CPU, that allowed about 20 starts a second. Up to 312 threads waited for the lock.
- **Fix.** `client/race.py` starts plain threads. On the same three cores, tries then took under 2 s.
- **Test.** `test_submits_do_not_queue_behind_one_whose_thread_is_slow_to_start`.
- **Measured.** With [the fix for retries](../jobs/retries-outlasted-a-flood.md) alone, the overload test recovered in 7 to 17 s (6 runs, at a load of
  153 to 174). With both, it took 0 to 4.1 s (15 runs, at 52 to 145). Held to two cores of that machine, one run before the fixes did not
  recover, and 13 jobs changed owner. Three runs after them took 7 to 13 s, and in one 11 jobs still changed owner.
