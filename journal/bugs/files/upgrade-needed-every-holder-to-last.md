# An upgrade needed every holder to last, and no file to come

**Found by** upgrading clusters that the real 0.5.0 had made, and reading what each attempt depends on.

| Fault | Fix |
| --- | --- |
| All inspections went in one call, so one holder's death threw away every finding. A holder whose disk hung was asked again in each attempt, though other copies were sound. | Each holder is asked apart. One that gives no answer counts as absent, and the next copy is tried. |
| A follower waited only for the first attempt, which fails if a worker joins late. Each file that it then took spoilt the commit of the next. | A follower gives way to every attempt. It still has a round between them, which a restored table needs to take back replicas. |
| A refusal gave its cause twice. On a table whose files roll, "and 3 more" hid the command that ends it. | Lost files are named apart from the table's problem. |

The second was not seen to go on for ever. With a new file every 0.2 s, tables of 3,000 and 16,000 files both finished
without the fix, as a follower rests between refreshes. Reassembly takes 0.44 s for 4,000 files and the rest is at most
5 s, so a larger table would not. The machine was too busy to time the gain.

**Tests.** `test_reinspection.py` and `test_slow_upgrades.py`, in `tests/tables`.

**One lost file failed every job,** where 0.5.0 had only been stale. To commit the table without it would retire a file that nobody ended, and to keep its old
reading would count that unchecked if its disk came back. So the table stays outdated, and each job gets an uncommitted, stale version of the other files.

**Old rollups and shards are not used meanwhile,** though that would keep jobs quick. They give exact answers, and 0.5.0 built them from reads that
were not checked, so damage would live on in them. Samples, which give none, are kept.
