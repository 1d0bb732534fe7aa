# A digest of rows, for merged files and erased ones

## The problem

A compactor's merged file counted beside its parts, and an erased file counted if it came back sorted. Hashes of bytes
see neither. A sum of the rows' hashes ignores order, and a merged file's is the sum of its parts'.

## What it costs

CPU in ms for one file of 16 columns, the least of three runs, on a busy machine:

| File | Inspection before | Hashing values as stored | Hashing them all as text |
| --- | --- | --- | --- |
| Parquet, 48 KB | 14 | 3 | 4 |
| Parquet, 5.9 MB | 88 | 27 | 91 |
| Parquet, 52 MB | 85 | 218 | 851 |
| CSV, 16 MB | 2,333 | 162 | 172 |

So numbers and times are hashed as they are, in one form for all types that can hold them, and only the rest as text.
Text and small Parquet are decoded anyway, and pay 7 to 30%. A large Parquet file is only hashed as it is added, and would
pay 260%, or a whole download from S3. It is digested only if it lies on a file system beside two small ones.

A digest cannot wait for a suspicion. By then an erased file is gone, and so may be the first of a merged file's parts.

## Finding the parts

Up to 16 smaller files of the partition, every subset is tried. Beyond that, each run in the order of age, name or size
is, by prefix sums. Parts go one by one, after which no sum matches. So they are marked with the merged file's digest when
it is first seen.

Files of one, two and three equal rows add up by chance. So a file that only repeats under 100 rows has no digest. Nor has
a part that `COPY` wrote. One file with another's rows in another order is not refused: nothing is known to do that as a move.

## Purges

A purge forgives a departed file that it finds elsewhere, but it learns only that file's bytes. The digest of rows would
then stay erased, and refuse a kept file in a new format. So a link is stored too, the XOR of the two digests, and the
digest of rows counts only while its link leads to erased bytes. No stored format changed for that.

## Left open

- Parts that are sorted into several files, which matches no sum, and parts that are large or that 0.6.0 inspected.
- A merged Parquet object of over 8 MiB in S3, and one that is seen before its parts.
- Parts with originals on several workers. Leaving the merged file out there failed ten tests of deletions that are in
  doubt, whose own rules already make such a table stale once any original goes.
- At an add, a merged file on another worker than its parts, for the same reason.
- Erased rows among others.
