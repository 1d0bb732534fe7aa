# Calls, cuts and damage in the life of a file

**The problem.** Independent tests of 0.6.0 found ten ways to lose a file's last copy, and nine to count the wrong files. None was in
the [rule itself](life-of-a-file.md). Each was in a feature that went round it: setting aside, announcing, converting, draining, repair.
The options below were weighed by reading, and only the chosen ones were built.

## Setting aside

| Option | Why not |
| --- | --- |
| Refuse it unless a live worker has an original | That disk can still be lost or drained a minute later. |
| Keep the chunk in the table, with a flag | Every reader of a table's chunks would have to heed it, and one that did not would count the file. |
| **Move the chunk to the source's state** | Chosen. Readers see nothing new. Its replicas are unnamed, and the sweep and the search pass over them. |

The record ends as a counted file does, by a witness or by `remove`. So one that is deleted during a reboot warns until it is removed.
Its replicas are not repaired, which is why a drain fails for its original, and does not try to prove other copies.

## Who is absent

| Option | Why not |
| --- | --- |
| Go by `is_cut_off`, which compares counts | It takes 15 s, and is blind to two coordinators that each lack another worker. |
| A coordinator that lacks any worker surveys nothing | In a large pool each lacks one now and then, and no new file would be taken. |
| Names in every beat | 20 KB twice a second from each coordinator, at 1,000 workers. |
| **Names in a key of their own, written with a beat when they differ** | Chosen. Only a verdict that such a worker could refute is void. |

To keep the file and strike only the deleted copy would need no waiting. But a worker that has just died is "elsewhere" for half a
second, and the file would then count for ever from a copy that nobody sees.

## Repair beside writers

A lock that writers wait for would have to span coordinators, and a round takes seconds. So the round's changes are played onto the
newest version by chunk. With 20,000 files and five announcements a second, 0.6.0 never named a dead worker's 500 new replicas in
100 s, and the same script now passes. A retry costs less than an announcement's, as it has no survey.

## Damage

Chunks store no modification time, and to add one would change every listing's digest. So the worker compares it with the stored
change time instead: a file that has not been written since cannot have a later one. A `cp -p` of an older file of the same size, into
the same inode, looks the same, and needs `accept`. On shared storage there is no sound replica to save, and such copies are more
common than rot, so that was left as it is. A file with one holder has no replica to save either, and its doubt fails the jobs that read it.
That was kept, as the other choice is a wrong answer.

## A twin is no excuse

An absent worker whose files all had twins was assumed to gain none alone. Now it makes the table stale like any other. In 724 tests
of files, purges and upgrades that showed one needless staleness: a purge's new lineage forgot when the absent had last been checked. A
coordinator that has just started still cannot know that, so its answers are stale at once while a worker is away.

## What the model found

`python -m faults.replicas --calls` has ten new kinds of step. Run alone on 0.6.0, nine broke a promise, eight of them with the first seed.
The tenth, a swapped tree, passed there, because the step deleted the old tree and the worker witnessed that. Once it only renamed the
tree, it failed the *fixed* code in 8 of 11 seeds: [a replica was named late](../../bugs/files/late-replica-hid-a-remade-folder.md). The bug's own script had
waited for the repair, and passed. The other three seeds met [a fault in a new guard](../../bugs/files/replaced-disk-was-refused-its-own-name.md).

**Wrong guesses.** That labels would need a flag, lest a deletion end an announced file after a drop: they have no folders, and so no
witness, unless the table was converted. That `accept` should await an absent holder's copy: a drained one then kept the table stale for good.
