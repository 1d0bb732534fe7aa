# The model of files gets the events that nobody watches

**The problem.** 0.5.0 had seven known ways to lose a replicated file or count it twice, and the long model of files met only
one, on seed 42. Its steps changed every copy of a file at once, so no holder ever returned with something old. And the new rule,
that only a witness or an operator ends a file, makes tables stale on purpose. The model waited for a fresh answer after each step.

## What was built

`python -m faults.replicas --unwatched` adds ten kinds of step. Without that option each seed has the steps that it had.
Seven were written before the rule, and run against 0.5.0's code:

| Step | On 0.5.0 |
| --- | --- |
| A holder misses a compaction | The parts counted again. |
| A deletion just as the other holder dies | The file counted for ever, on both seeds. |
| Old bytes at a correction's path | They replaced the correction. |
| A disk is rolled back, and written to | A deleted file counted, a correction was undone and a file was missing. |
| A worker with no files gains one while absent | The file was missing. That draft asked before the promised 30 s, so it showed nothing. It now waits. |
| Files change between a drop and an add | A renamed file counted twice. |
| A restore from before changes | A job failed, naming a lost file. That is allowed. |

The other three are a reboot, a move between workers, and declared retention. The second step caught nothing at first. It had to
wait until the table named the replica, and to keep the dead holder's connection open for longer.

**The operator.** Each step lists the paths at which the pool cannot know the truth. The operator acts only if a message names
such a path, and once for each. Any other staleness stays, and fails the run. It does not run one blanket refresh after each step,
as that would hide needless staleness. Its first draft called `refresh` with exact paths, and passed. The second runs the very
command that the message spells out, and that found a loss twice in its first four runs.

**Two checks changed.** A file with only replicas used to be allowed to count, or not, if its successor came and went unseen. Now
it must count, and its bytes must last until the successor is accepted. And a job may fail for a lost file, but only one that
was ended or replaced after the backup that was restored.

## What it found in the new rule

The first five, and the last, came from reading the code, and were then shown by short scripts. All were mended.

| Trigger | Result |
| --- | --- |
| A message offered `--accept 'logs/*'` for two files in doubt | It also took an old export for a correction, and retired the last copies. |
| A file was in doubt, and an absent holder returned with it | The doubt was cleared: 22 for 11. |
| `forget_absent` was run for another worker | The same: 122 for 111. |
| The returning copy had grown, or been renamed | It passed for a new file. |
| The holder returned before any survey, as in a pinned table | The deletion passed for tidying: 22 for 11. |
| A table in doubt was dropped or replaced, or gave the file up | The doubt was lost: 22 for 11. Two random seeds found it. |
| A table is dropped, and a rollback then takes a file with no replica | The next add lacked it, with no word. [It is now refused](../files/life-of-a-file.md#between-a-drop-and-an-add). |

## Two older faults, found by the long runs

Neither lost a file by itself. Both made a drain fail.

- **A replica with no label** (seeds 42 and 301). [An earlier entry](fault-checks-long-runs-of-the-model-of-files.md) guessed this
  cause and blamed the model. The kept disks confirmed the guess. But a damaged label does the same, so the drain now hands it over.
- **An original that was away for a moment** passed for damaged for ten minutes (seeds 308 and 310). It showed as "no disk has", since
  one step wiped a drained worker without reading the drain's verdict. The first guess was a refresh that raced a purge: 106 rounds of
  that showed nothing. With the verdict read, and the logs thus kept, the next failure named the cause.

## The runs

All were on a saturated machine. Fixes landed between them, so they are not of one commit. A failed seed was run again only after a fix.

| Run | Result |
| --- | --- |
| The long model, seed 42, 85 steps | It failed at step 59 before the rule, and at step 21 for the label. It then passed twice. |
| Seeds 301 to 320, 85 steps | 16 passed at once. 301, 308 and 310 passed after the two fixes. **314 failed, and was not run again.** |
| `--unwatched`, seeds 11 to 16 and 21 to 23, 27 steps | Eight passed at once, and seed 12 after the fix for dropped tables. |
| `--release`, from 0.4.0 and 0.5.0, 17 steps | Both passed. |
| Files that change on two workers under cuts, crashes and drains, five minutes a seed | Seed 42 and 13 new seeds passed. |
| `faults run --originals` | **It failed,** as its tables did not yet declare their retention or their repeated files. The four differing answers that were looked at were stale. It was not run again. |
| `faults.steady`, four minutes | It passed. |

**Seed 314** ended in needless staleness, with nothing lost or wrong. A file was renamed between a drop and an add, just after it got
a replica. Its worker witnessed that, but drained and was wiped within the 30 s that a sweep waits. After a restore the old replica
was set aside, and the table was stale until `remove`. That order is read from labels and times. The sweep has since been changed to heed a witness at once, and on 88c2102e the seed passed.

**A wrong answer that is not yet traced.** On 88c2102e, the run of changing files had seeds 42 and 901 to 907 side by side, at a load of about 125. Seven passed. In
**seed 907, eleven fresh answers counted file 37, which had been deleted before their `checked` time.** The last answer was right, and no job failed. Its logs were not kept.
See [what was found later](../../bugs/files/deleted-file-counted-before-checked.md).
