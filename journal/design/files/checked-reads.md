# Every read checks the bytes that it uses

## The problem

A disk may flip a bit and leave the file's size and change time. In 0.5.0 that gave a fresh, exact and wrong sum in three ways,
each shown on a real cluster by a write through a mapping on tmpfs:

- A text file of over 8 MiB was only ever checked at its ends.
- A Parquet column was checked once, and then trusted for ten minutes. Probes were not checked.
- A heavy add's files counted before they were hashed, so later damage became the truth.

Replicas had a fourth mechanism of their own, and downloads had none.

## The roofline

One core of a busy Xeon, 256 MB in the page cache, best of three:

| Step | GB/s |
| --- | --- |
| CRC-32 (zlib-ng) of bytes in the core's cache | 51.7 |
| `preadv` alone, into one buffer of 256 KiB | 8.1 |
| `preadv` and CRC | 7.2 |
| `pread` into a new buffer each time, and CRC | 6.7 |
| `mmap` and CRC | 9.6 |
| GMAC, as for `content` | 6.2 |
| SHA-256, as for a small file's fingerprint | 1.1 |

So the sum is nearly free, and the cost is the second copy out of the page cache. The kernel avoids that, as it sums the buffer
that it is about to decode. DuckDB reads for itself, so its bytes are read twice. A mapping would save a quarter of that, but a
bad sector would kill the executor with SIGBUS. Small files get sums too, as their fingerprints cost seven times as much.

## Where the sums live

20,000 chunks of 2 GB are 160 million extents of 256 KiB. Sizes are computed, for 15 columns, at 4 bytes a sum. Only the last was built.

| Option | For a chunk of 2 GB | Why not |
| --- | --- | --- |
| Every extent's sum in the chunk | 32 KB, or 640 MB in all | It is in every version, planner and task. |
| A root hash, and the extents' sums in a worker's cache | 16 B | On shared storage nearly every read is that worker's first, and must read the whole file. |
| A root hash, and the sums as a blob or a piece | 16 B | An executor cannot fetch. Each scan would wait for one more transfer, with holders and repair of its own. |
| A sum for each column in each row group | 1 to 24 KB | It is as large as the footers' statistics. |
| **A sum for each column, and for each of up to 64 bands of row groups** | At most 324 B, and 120 B with 13 groups | |

0.5.0's sums of columns took 120 B. Base64 adds a third to the new ones.

Extents end where a column's part of a row group does, and not at multiples of 256 KiB. A flag's part has 15 KB, so fixed extents
would have it check 17 times what it reads, and the kernel could not sum just its own buffers.

A scan reads whole columns, so their sums fit it exactly. A probe, or a kernel that skips row groups, reads the rest of its
columns or the rest of its bands, whichever is less. The process then knows each of those parts' sums, and keeps 16 MB of them, so
its next probe checks only its own parts. It keeps what the sums should be, and never that a copy was sound.

**The loser is a probe of an object.** It always fetches its bands or its columns: with 13 row groups, all of one group for a few of its
columns. With hundreds of groups and many probed, that can reach what an exact scan fetches. Tables with samples do not probe.

## Before the read, or after it

My first plan checked before. That leaves the whole query as a window, and a test that flips a bit during one shows it. Damage does
not heal, so bytes that are right after a read were right during it. The check therefore comes after, and also when the query
fails, so that garbage is blamed on the file. Only the footer is checked first, as all else is found by it.

Two kinds of reader cannot wait. A build stores parcels as it goes, and DuckDB may abandon the decoder's generator under a `LIMIT`.
Those check first as well.

## The window of a heavy add

| Option | Closes it | Cost |
| --- | --- | --- |
| **Read files whole at the add** | Yes | One pass, at the speed of the storage. Workers' own disks, text and `samples=False` already paid it. |
| The first reader of each part fixes its sum | Only if all workers agree who was first | A write to the ledger before each task's result counts, of up to 24 KB a chunk. Kept on each worker instead, two workers may publish different sums. |
| Jobs wait for the background hash | Yes | The same wait as the first, and a new state for jobs. |

Only the first was built. It more than doubles the add (below), but adds only a quarter to the time until the first answer. On slower storage
it is the time to read the table once: by arithmetic, 51 s for 20 chunks of 64 MB at 25 MB/s. The throttle does not bill that.
An add's chore had 120 s whatever it read, so one of over 120 MB now has a second more for each MB.

**Objects are still hashed after they count.** Each range is read under its ETag, which pins the bytes in any store that keeps to the
protocol, and waiting would bring back ../../bugs/files/jobs-wait-while-a-new-file-is-hashed.md. A store or a network that gives
other bytes under one ETag is noticed only once the object has been hashed.

## What it costs

`python -m benchmarks.storage.checks DATA --files 20 --workers 10`, on an idle 32-core EPYC, with a7701d6a and this change in turn.
Files have 68 MB, and the query reads four columns. All three runs are shown.

| | a7701d6a | Checked | Medians |
| --- | --- | --- | --- |
| Kernel's decoder, first read, ms a chunk | 23.2, 27.5, 18.5 | 21.8, 26.7, 21.7 | −6% |
| The same, later reads | 17.3, 19.6, 13.1 | 19.5, 24.2, 17.5 | +13% |
| DuckDB on Parquet, first read | 48.5, 57.2, 45.2 | 53.4, 52.3, 48.2 | +8% |
| The same, later reads | 36.1, 38.9, 31.8 | 41.8, 49.3, 40.5 | +16% |
| DuckDB on one row group, first read | 9.5, 9.8, 9.3 | 11.8, 14.4, 11.2 | +25% |
| The same, later reads | 8.8, 9.5, 8.2 | 9.6, 12.4, 9.1 | +9% |
| DuckDB on CSV, later reads | 235, 334, 243 | 333, 352, 210 | +37%, within the noise |
| Add and first build, 10 workers, s | 16.1, 12.7, 11.6 | 11.6, 12.1, 12.2 | −4% |
| Add of 20 cold files on one worker, s | 0.50, 0.54, 0.40 | 1.19, 1.14, 0.93 | +128% |
| The same, until the first answer is ready | 1.90, 1.98, 1.48 | 2.47, 2.44, 1.81 | +28% |
| Add of 20 files on one throttled worker, s | 0.47, 0.46, 0.40 | 0.86, 0.82, 1.06 | +87% |
| The same, until ready | 2.60, 2.55, 2.46 | 3.01, 2.97, 3.49 | +18% |

The machine's speed moved by a third between runs, which hides the smaller costs. The old version's first reads verified their columns,
and its later ones checked nothing. So the scans were run again, five times each with `--files 8 --workers 0`, and the checks were timed directly:

| ms a chunk: median (range) | a7701d6a, first read | Checked | a7701d6a, later reads | Checked | Share in checks |
| --- | --- | --- | --- | --- | --- |
| Kernel's decoder | 20.6 (19.4–23.1) | 20.4 (18.8–25.5) | 14.1 (13.4–14.4) | 16.5 (15.5–22.5) | 11.9% |
| DuckDB on Parquet | 44.8 (43.4–48.6) | 44.1 (42.9–50.0) | 32.6 (31.9–33.7) | 36.7 (36.2–38.7) | 11.7% |
| DuckDB on one row group | 7.8 (7.4–9.3) | 10.9 (10.1–12.5) | 6.9 (6.8–7.6) | 7.8 (7.4–8.8) | 21.4% |
| DuckDB on CSV | 201 (195–229) | 210 (206–237) | 210 (194–227) | 210 (206–222) | 4.5% |

CSV's 9.5 ms for 67 MB is the roofline of a read and a CRC. The decoder's share is more than I had guessed from the first table: it was
6.6% on the Xeon, and includes each process's first reading of the footer. The decoder's figure leaves out the kernel's aggregation.

## A lake's deleted rows

A deletion vector has a CRC of its own, but Iceberg's position delete files have none, so a flipped bit deleted another row. A chunk's
sums now end with one for the rows that each of its delete files names. A later commit's inspection holds the old files to those, or it
would take the damage for true. For a lake's log, see bugs/files/damaged-delta-log-moved-rows.md.

## Files with no inodes

On FUSE, SMB and 9p, two files of one size and time can swap places unseen. A scan now notices, but rollups, pruning and reuse read
no file. A listing that read each file's ends would take minutes on a mount of an object store. So coordinators have only *twins*
checked every 5 s, by their fingerprints, and every such file read whole daily. A rollup's read, where it checks its files, now checks
such files' fingerprints. A file that fails makes its table stale. Taking it as new would turn damage into data.
