# Pinning a file: a hash of its ends, and its change time

## The problem

A job must count exactly the files that its table version lists. The check runs on every read, a
scan of one chunk takes about 10 ms, and adding 40 TB must not read 40 TB. Copies on different
workers must be seen to be one chunk.

## Options

`experiments/files/tables_fingerprints.py`, on a 63 MB chunk in the page cache. One bit in the middle is
changed, and the modification time is put back.

| Check | Cost | Notices | Agrees across copies |
| --- | --- | --- | --- |
| Size and mtime | 2.3 µs | No | No |
| Hash of the size, the footer and 64 KiB at each end | 111 µs | No | Yes |
| Change time | 2.4 µs | Yes | No |
| Hash of every byte | 38,690 µs | Yes | Yes |

## The choice

No cheap check does both jobs, so a chunk has two. The hash of the ends is its identity. Each copy
has its own change time, compared before and after every read. The hash is verified once for each
change time in each process. Opening 32 chunks, with both checks and the SQL, takes 0.56 ms.

The price is that `chmod` or a new hard link fails jobs until a refresh. Forgiving a new change time
when the hash and mtime still match would forgive exactly the rewrite above. Files of up to 8 MiB
are hashed whole, so they may be copied and restored freely.

## What went wrong

- At first a refresh let a touched copy rejoin its chunk if its hash matched and another copy was
  untouched. A test that flipped one bit in one copy showed it rejoining. Such a copy is now hashed
  whole, along with an untouched one.
- S3 gives times in whole seconds, so a refresh missed an object rewritten at the same size within
  the second. Inspection now waits until a rewrite would get a later time: 20 ms locally, 1.2 s on S3.
- DuckDB 2.0.1 does not verify page checksums. With one bit flipped, it summed 0 to 999 as
  72,057,594,038,427,436. pyarrow now verifies each column once. Of 300 random single-bit flips in
  the pages of a file with checksums, 298 gave an error that named the file and 2 the right answer.
  Without checksums, when the damage came before the table was added, 253 gave a different answer,
  which no reader could tell.

## Copies that differ in the middle

Two large copies with the same ends passed as one chunk, so one version had two exact answers.

| Option | Cost | Why not |
| --- | --- | --- |
| Hash each copy whole before the add returns (chosen) | 39 ms for each 63 MB copy in the page cache, or the time to read it; all workers at once | |
| Use one copy until a background hash has proved the others | None at the add | Until then a lost worker stalls jobs, and placement has no choice. |
| Hash scattered pieces | Little | It misses one changed value. |

Only the first was built. A file with one copy, or on shared storage, is not read. On the slowest class
at full scale, 40 GB at 25 MB/s, the add would take about 27 minutes, and building samples reads as much.
