# Fresh answers lacked an absent worker's new files

Found by a reproduction of the known issues on real processes.

**How it showed.** A file came to a machine whose worker was down. 45 s later, answers lacked it with no word.

**Cause.** An absent worker was taken to have reported all that it would.

**Fix.** The table is stale after 30 s, unless each file that it has had from that worker also came to a live one
(`replicas.unmatched`). Every client is then warned of the workers that were not seen.

**Cost.** Availability: where files arrive on one worker each, a crash makes `result()` raise from 30 s on, until the
worker returns or `forget_absent` is given, even if replicas have every known file.

**Test.** `tests/repair/test_absence.py`.
