# One bad file

**The problem.** One empty or retyped file made its table stale, and so failed every query over Postgres, even of other weeks.

## Which answers stay fresh

A survey notes whether the table's problem is only about files that it can name. If so, and all else has been checked in time, a submit asks a
planner whether the query rules those files out. Only a stale table pays for that call.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is known of a bad file? | Its folders' values | A neighbour's summary: the bad file is often a new day's first. Its footer: that is what cannot be trusted. |
| Where is the filter found? | In the query's plan as a graph, which has one for each reading | In the plan that runs: there are three kinds, and a later stage's filter rests on an earlier one's result. |
| How is the problem known to be so confined? | By its digest, stored with the survey | A flag: a failed refresh changes the problem without a survey. Its text: that may quote a purged value. |

Lost files were at first treated so too, and an older test objected. It was right: a disk that is away may hide new files of any folder.

A file that stores its folder's key itself, with other values, would be missed. So the key counts only if no counted file stores it.

## Setting a file aside

| Option | Why not |
| --- | --- |
| A glob that the table ignores for good | A corrected file would stay out, and so would later files that match. |
| A state in `lifecycle` | Pinned tables, joins and reuse compare listings too, and each would need the case. |
| **Take that very copy out of every listing, by its stamp** | Chosen. It is one place, and a change to the file ends it. |

Answers tell only how many files they lack, as a path may spell a value that the reader was not granted. A purge is refused meanwhile, as it could not say
what such a file holds.
