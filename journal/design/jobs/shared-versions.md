# Versions that share their parts

## The problem

At 20,000 files, one new file took a refresh of 5 s, made the next query take 1.8 s, and added 140 MB
to a coordinator. Five steps each cost in proportion to the table: listing, assembling, storing,
loading into planners and executors, and sending the list of paths to each client.

## Options for storing

These were weighed by their sizes, and only the last was built.

| Option | A version adds | Against it |
| --- | --- | --- |
| A base and a chain of changes | One row | A reader replays the chain, and each new base is a whole copy. |
| Tiers that merge, as in an LSM tree | One row, mostly | A merge now and then adds megabytes. Each job's record names every tier. |
| **Fixed runs of 128 ids, under a root** | The last run, and a root of 12 kB | The sweep must read roots to know what is named. |

Ids only rise, so fixed runs need no splitting rule, and losing a day drops whole runs. The same
contents always give the same blobs, whichever coordinator writes them.

160 runs would make each of 200 columns an array of 160 chunks, so in memory they are joined into at
most about ten pieces. A version is a list of pieces, and the executors' existing memory of objects
makes them share those without any new protocol.

## Assembling

Rewriting `Survey` to work on changes would have meant a second copy of its rules for copies, shapes
and folders. Instead it runs unchanged on an extract: the changed chunks and one witness for each shape
and folder. A test checks on random changes that splicing the result equals a whole survey.

## What was in the way

- The sweep raised its fence whenever a table's blob was released. With a version a second, that
  restarted submits every second. It now does so every 20 s at most.
- `Layout.shares` changed with every file, so jobs on neighbouring versions would have had unequal
  layouts. It is kept until it is off by 0.02.
- Making a DuckDB engine was a third of a refresh's CPU on the coordinator (81 of about 300 samples,
  and more to close it). Two are kept.

- Packs first shared a blob with their run's summaries. A build replaces packs all along the table, so a
  version took 1.6 MB at the median and 5.3 at worst. Apart, it takes 0.29 and 0.35.

A new column still rewrites every segment, once.
