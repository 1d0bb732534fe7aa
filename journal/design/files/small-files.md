# Building a table of small files, and appending to it

## The problem

The first build of 1 GB took 406 s in 20,000 files, and 34 s in 2,000. A profile of 1,000 files of
50 KB showed about 45 ms for each, whatever its size: 30% in checking DuckDB's hash function again,
about as much in the rollups' kernel, and the rest spread over some hundreds of small
Arrow calls.

## Options

| Option | Why, or why not |
| --- | --- |
| Many chunks in one call, each read as before | Messages were not in the profile. |
| Remember what does not change between chunks | Kept. It removes the 30%, for large chunks too. |
| Treat a bundle as one chunk | Pruning, masking a removed file and each snapshot's list of chunks all need files apart. |
| One pass over a bundle, with the chunk as a key (chosen) | About 4 ms a file. Summaries and extremes need a second form, which a test holds to the first. |

Blocks of a layout, for chunks of 1,000 rows, took longer to make than all else. Such chunks get none.

`benchmarks/storage/build.py DATA --workers 5`, on `foresum generate` with 1,000 and with 10,000 rows a file.
Seconds from adding the table until it is built, on a 32-core AMD EPYC:

| | 20,000 files | 2,000 files | Ratio |
| --- | --- | --- | --- |
| Bundles; three runs on a quiet machine | 40.2, 38.6, 39.7 | 23.1, 17.5, 19.0 | 1.7, 2.2, 2.1 |
| And waves sized by a bundled file's real cost; one run on a shared machine | 38.1 | 19.9 | 1.9 |

So the aim of twice is met only at its edge. The second row publishes no thin samples on the way, and
its first pack came at 31 s in place of 14.

What is left for each file: inspecting its footer (1.5 ms), checking its pages for checksums (0.7 ms)
and opening it in DuckDB (under 1 ms). A pilot of 32 small files also missed a sparse column, so
most bundles had to be read twice. It now takes up to 32 MB of them.

Scans gain nothing from the same idea. A query on four columns of 1,000 such files takes 1.15 ms a
file in the kernel, and 1.35 ms in one DuckDB query for each hundred. A slice already takes many
files, and what remains is reading each one's footer and pages.

## Appends

CPU seconds of the front process, to add five files to 20,000. Four appends each, on a busy host.

| | Seconds |
| --- | --- |
| At first | 3.4 to 5.6 |
| Merged rollups planned in linear time, and only once a sixty-fourth of the table is new | 1.6 to 3.6 |
| Summaries made anew only from the first new chunk on, and one commit in place of three | 0.2 to 0.5 |

Each append also rewrote the last pack of every layer, up to 300,000 rows. Packs are now merged only
with neighbours of about their size. Over 500 appends of a hundredth of a pack, a row is rewritten
under 10 times, where the old rule comes to about 50.

## New columns

A row sample has every column, so by the letter it "uses" a new one. But that column is null in every
chunk that the sample was drawn from, and a wider type is a cast. So packs keep their own columns and
are converted when read, and take the table's when they are next merged. Text is the exception: `007`
cannot be had back from 7.
