# A new edition inspects every file again

## The problem

[The first design](upgrades.md) inspected old files again only where someone had listed what an old edition
misread. Each release added cases: `misreading`, `rechecking`, `durations`, and a search of two files a shape for pandas'
indexes. Whatever nobody listed stayed wrong. A table that 0.4.0 added went on counting a row of totals, 2,906 for 1,453,
although a new table of the same file was refused. An erased `.gz` file came back unpacked, as its old chunk lacked
the hash that new ones have.

## Options

| Option | What happened |
| --- | --- |
| List more cases | Two releases did, and the list of known misreadings grew no shorter. |
| Call every shape outdated, and let a refresh inspect its files | A trial of one line ended both examples, and failed four of seven upgrade tests. A survey reads only originals, so a file that has only replicas held its table up for ever. A pinned lake has no listing to give its schema. And a survey takes whatever bytes it finds, so it would have given a rotten file a new, valid hash. Not built further. |
| Give every chunk a new id, so that nothing derived can survive | Doubts, labels and forgotten homes are kept by chunk id, so a table in doubt would have become fresh. Not built. |
| Inspect one sound copy of each file, and assemble a first version from the findings (chosen) | It lists nothing and knows of no misreading. Every check of an add applies, including those of later releases. |

Chunks keep their ids, holders and replicas. The stamp is on the entry and not on the shapes, since a refresh replaces the
shape of a file that was merely touched. So the survey lost all its code for old files.

Ids no longer tell old derived data from new, so builds wait for the stamp, and the commit that sets it drops the
synopsis and the stored rows. Row samples stay only if every file is Parquet with no conversion. That is the main job's
case, and needs no knowledge of any edition. A table of text or a lake has no early answers until it is sampled again.

## What failed

- **Versions share segments by chunk id,** and vouch that an unchanged chunk has unchanged summaries. The first build
  therefore stored the old false range under the new stamp, and a sum was null for 4,999. The test of a file that is away at
  the upgrade caught it. The upgrade's version now shares nothing.
- **A first version chooses types afresh.** `month=01` had been text since 0.3.0, and became a number. The survey is now
  given the old types, as a refresh is.
- **A problem on one copy, with another holder absent,** made the jobs wait for a worker that had drained for good. A
  replica has been held to its checksums, so its problem is now final.
- **Samples were dropped if a repair moved a pack meanwhile.** They are now taken from the entry that is replaced.
- I first meant to hold a table's follower back until the upgrade succeeded. A refused table would then never see its
  files change. It waits only for the first attempt.

## What it costs

A file that cannot be read now holds up all its table's jobs, and not only those that need it. To let the others run is to
prune by summaries that the old edition made, which is the guess that this removes. Each coordinator makes its own
attempt, and the first to finish ends the others'. The time of an upgrade was not measured on a large table.

## Made tables that lost their types

0.2.0 stored a query's rows with no note of `UUID`, `JSON`, `ENUM`, `TIMETZ`, `BIT` or `HUGEINT`, and no mark that a query
had made them. Calling every such table stale would hit each old upload. So a table is stale only if every value of some
column is one that such a type leaves, it has no mark of pandas, and the audit log does not show it to be an upload. A
plain `TIME` cannot be told from a `TIMETZ`, so it is doubted too. Text is doubted if DuckDB would take all of it for JSON. The first
rule also asked for a brace, bracket or quote, to spare codes such as `'12'`, and so missed JSON of numbers.

0.4.0 and 0.5.0 stamped a table as retyped when they converted its rows, as for an `ENUM` in an array, and the first rule trusted
that stamp. It was thought that such a table could not be told from a later upload. But 0.5.0 gave `kinds` to all that it stored, 0.4.0
gave `origins` to all that it made, and the audit log shows its uploads. So the rest are now looked at too. The conversion made those
`ENUM`s plain text, so in such a table any text in an array or a union is doubted.
