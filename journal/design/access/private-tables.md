# Where access is decided, and what a job remembers of it

## The problem

Any analyst could read another's upload, and the answers of jobs that joined it. A job outlives its
tables, reuse copies one user's snapshots to another, and `/v1/blobs/ID` gave any blob to anyone who
had once seen its id.

## Options

| Option | Verdict |
| --- | --- |
| Fix a job's readers at submit | A revoke would not close earlier jobs. |
| Look a job's tables up by name when it is read | Dropping a private table and adding a shared one of that name would open its jobs. |
| Keep the grants in the table's entry | A refresh works its entry out from an older read, and could undo a revoke. |
| **An unchanging guard in the entry and in each job, and the grants in a key of their own** | Chosen. The guard's id ties grants to one life of the table. |

Reuse then needs no rule. A copy has the same guards as its source, since they are part of the question
that must match. Blobs are fetched through a job, which must name them.

The check is made by the base class of each message from a gateway, and not by each route, so a new route
or protocol cannot forget it. It runs before a read and again after, as a long poll may outlast a revoke.
A test walks every registered route of a job or a table as a stranger, and expects 403.

## Two judgements

A private table gives `Denied` and not `NotFound`. Names are shared, so an upload would reveal it anyway.

Without certificates, the nameless caller's uploads stay shared. Every name there is one account's, and
scripts upload with no name and then query under several.
