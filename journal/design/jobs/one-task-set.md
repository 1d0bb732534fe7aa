# One task set for every kind of work

## The problem

Five state machines retried tasks: scans, reads of packs, merges, gathers and reduces. Each had its own table of open tasks, its
own handling of a lost worker and its own test of lateness. A stage routed each outcome by asking them in turn, and a group's
scheduler repeated that routing. Builds dressed their calls up as chunks, with made-up runs and reports, in order to borrow the
scans' machine. Fragments would have been a sixth.

Trino's exchange states one contract on its interface: attempts give the same data, a failed attempt's output is discarded, and of
several that succeed one is picked. That was the model.

## The design

The scans' machine was the most general of the five: a task covers many units, an outcome covers some of them, and it counts only
if they are disjoint from those counted. A merge or a reduce is the case of one unit. So a split is a number, a set of splits is
a bitmap, and `TaskSet` keeps one invariant: a wanted split is done, waiting, or in a trusted attempt. The simulation checks that
for every task set after every event. The dispatcher knows each attempt's set, so no caller routes outcomes or losses.

A subclass gives costs, holders, inputs and messages. A `Policy` says whether the work is optional.

## Options not taken

- **A protocol object passed to the set, in place of hooks.** Nearly every hook needs the set's own state, so each user would have
  been two objects that point at each other.
- **Work stealing in the set.** Only a scan can give back part of a task, so `Stragglers` stays a policy of scans. It still has its
  own choice of helpers for a late scan, since that depends on blocks and their homes.
- **Queues and recalls for builds.** A build's worker makes one call at a time. It now takes its next when it comes free, choosing
  the errand that others would reach last. That also removed a first placement so long that it needed a thread.

## What changed in behaviour

- A late read used to count whole, or all its duplicates did. Now the first duplicate to end rules the original out.
- Reduces were judged by the median of their stage's times, and are now judged by the median ratio to the prediction.
- A failed reduce paused its whole stage. Now it pauses only its own split.
- A gather bars no worker. The reducers find out who is cut off.

## Wrong guesses

- The code was expected to shrink, and did not. Reads went from 307 lines to 149, merges from 193 to 166 and builds from 353 to 300,
  but the set itself is about 500. What went was five copies of the rules, and not lines.
- A failure was first judged against the split's present inputs. Once inputs could move, that blamed a run's new holder for the
  loss of its old one. An attempt now keeps the inputs that it was sent.

## Measured

These are from `python -m simulation scale`, before and after, in single runs on a busy machine. They include the
[short steps](short-planning-steps.md), which were not measured apart.

| Load | Planning for a job, ms | Ready, p95 in s: broad; concentrated; sparse |
| --- | --- | --- |
| 300 workers, 60 jobs at one a second | 208, then 221 | 0.11; 1.38; 2.20, then 0.13; 1.18; 2.07 |
| 100 workers, 200 jobs at once | 147, then 164 | 8.1; 34; 60, then 8.3; 39; 61 |
| 3,000 workers, 8 jobs at two a second | 302, then 342 | 0.28; 1.24; 1.19, then 0.27; 0.91; 1.14 |
