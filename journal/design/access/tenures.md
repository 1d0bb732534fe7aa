# Which tables had a name first

## The problem

A renamed table's earlier loads are other tables, which had its former name before it. Its purge must reach them, and should spare
a stranger who took that name later. [Ids](identity.md) cannot tell the two apart: a table that is dropped under its only name
leaves no record. An independent test showed two purges that were clean beside the erased value.

## The design

Each name has a tenure, which rises when a table is renamed away from it. A rename records the tenures in which the table had its
names. A job stamps each name with its tenure, beside its origins. A purge takes a former name up to the table's own tenure.

- **No stamp means any tenure.** So earlier releases' origins need no migration, and every gap errs towards naming.
- **A merge keeps the earliest stamp,** and none if either side has the name without one.
- **A rename stamps the table with the tenure that it leaves,** so a backup that is kept is named, with all that is made from it.
- **A stamp has the rank of the last purge of any name.** With the staging name's own rank, which is 0, each copy of a later load would have kept
  the purge from being clean.
- **A stamp that says nothing is left out,** so a cluster with no renames or purges stores none.

## Options, which I weighed and did not build

| Option | Why not |
| --- | --- |
| Bare former names, as in 0.6.0 | It deletes the jobs of every later table of that name. |
| Only the ended tables that have a record | It misses a load by DROP and CREATE. |
| Excuse a name beside the id of a later table | That was the second bug. An excuse does not survive a merge. |
| The time of the rename, or a time in each id | A wrong clock would make a purge clean falsely, and origins drop ended tables' ids. |
| A key for each tenure, in place of the name's | Origins would grow at each swap. |

## A wrong guess

I first stamped a renamed table as known by its id alone, so that two live tables which were loaded through one staging name would not
name each other. But a purge has the ids only of ended tables, so it was clean beside a kept backup. The two cases are the same
statements: make `t`, rename it to `a`, make `t`, rename it to `b`. So the purge of `b` names `a`. To add the live tables' ids to the
purge instead would name a backup even after it was remade.

## Costs

A rename writes and expects one more key, and each name that has been left keeps about 40 bytes for good. A stamp is about 31 bytes.
A table that shared a staging name with the purged one, and came first, counts as an earlier load. So it did in 0.6.0.
Its jobs are deleted, and if it is live, it is named.
