# A table's identity

## The problem

Grants, closed guards, origins and purges went by name, and 0.6.0 let names change. It kept a list of bare former names. So a
rename closed a grantee's jobs, a purge took a stranger's, and `alter` needed a key for each name.

## The design

`Guard.id` already survived a rename and a replacement, and every job had it for the tables that it reads. It is now the identity.
A rename writes one record under that id, with the names that the table has had. A purge of a name is about the table that has
it, and each ended table that has had it. That last part is for dbt, which renames the old table aside before it drops it.

- **A new table's id is a digest of its job.** A statement is recorded before its table exists, and a transaction replays its
  steps many times. A random id would have tied neither to the table.
- **Other statements, and jobs on uncommitted tables, have the id among their origins.** Their guards are stand-ins.
- **0.1.0's tables have no id,** so theirs is a digest of the name, and is stored at a rename. That needs no migration.
- **Earlier releases' tables keep their bare former names too,** as their statements and origins have no ids. They are told by
  their shorter ids. Views do as well, since a view's id is drawn at its commit.

## What I tried first

| Option | Why not |
| --- | --- |
| An index from id to entry in the mirror | A draft's overlay would need its own. It says nothing of ended tables. |
| By name, a list of the ids that have had it | dbt adds an id to three lists at each run. With 500 models each hour that is about 225 MB a year, by my estimate, and each rename rewrites its lists. |
| The same, folding old ids into bare names | A chain of three renames loses its far names, which is a leak. |
| Former names with the time of the rename | Folders and origins have no times. |

That missed the earlier loads of a table that is renamed later, which [tenures](tenures.md) now find.

A record for each id also grows, by one for each run of a model. So `purging/ended_tables.py` drops those that nothing mentions.

## Where rows came from

`made_from` serves two ends. As what a table had, to leave out a source is safe. As a chain that others inherit, it is a leak.
So old sources are folded into a digest, which is new to every table that has not had just that one.

I first made `*` cover nothing, as the review proposed. But a view, and a table that is only named, also have no list of columns,
so each rebuild over a private view lost its grants. Only rows that were read with no list get a mark of their own.

Origins keep a key of 26 bytes for each name that a table has drawn on. A mark for "some dropped table" would be named by every
purge, and a record under the dropped name would have to know when its heir is remade. I left that.
