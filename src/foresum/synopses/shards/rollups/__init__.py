"""Sharded rollups: exact totals over whole days or hours, stored and read as segments.

A chunk's own rollup has a row for each combination of keys that the chunk has, so a larger table
makes it no denser. Here the chunks that begin in one bucket of time make a *block*, and share their
rows. Those are dealt among a few of the table's shards, by the hash of their keys. So they have the
shards' holders and repair, and a job calls only the holders of the blocks that it reads.

| Module | Job |
| --- | --- |
| `layout` | Which columns their segments have, and which chunks make a block. |
| `choosing`, `upkeep` | Which ones a table should have, and keeping those built. |
| `sampling`, `costs` | What candidates are sized on, and whether they would pay. |
| `placing` | Which shards get each block. |
| `building` | Rolling up a chunk for dealing, and adding up what a shard was dealt. |
| `access`, `reading` | Which one a job should read, and counting it. |
"""
