# Taking only what the format defines

**Problem.** The page decoder checked that it stayed in bounds, and not that a page was valid. It read
level bytes in a required column as values, took a header whose fields had the wrong types, and used
the last row group's dictionary in one that had none. Both DuckDB and pyarrow refuse those or read
them otherwise. The old test changed random bytes and asked only for no crash, so it could not see this.

**Choice.** List what is taken, and decline the rest to DuckDB: each header field by its type, each
section of a page to its last byte, and each column by place and by its logical type. Only
fastparquet's eight zeros are let through. Files from Polars, fastparquet and DuckDB are still read,
but for all-null categories and DuckDB's unsigned deltas.

The rarer encodings and codecs went through pyarrow's reader, which checks them by its own rules.
Declining them would have been less code, and slower. Decoding them here made them quicker.

| CPU ns a row, for six columns | Before: first read | Again | Now: first read | Again |
| --- | --- | --- | --- | --- |
| Snappy, as generated | 26 | 16 | 21 | 16 |
| With checksums | 99 | 18 | 33 | 17 |
| gzip | 202 | 198 | 111 | 107 |
| LZ4 | 82 | 79 | 19 | 17 |
| Deltas and byte streams | 44 | 39 | 16 | 15 |

| Whole scans of Spark's INT96 | Before, by DuckDB | Now | The same rows as INT64 |
| --- | --- | --- | --- |
| A sum by day and country | 37 | 24 | 12 |
| A mean under a filter on time | 58 | 21 | 12 |

Each is the median of three alternating runs of `experiments/sql/decode_speed.py`, on a busy machine where
a figure varies by a third. INT96 stays behind as it has no statistics, so its times are always decoded.

**Checksums.** A footer does not say which pages have one. I first read every wanted header before
any reader ran, and guessed that this was free. It took a first read from 25 ns to 33. Now the decoder,
which reads the headers anyway, asks for that only when it meets a checksum. DuckDB's scans still pay
it, once for each local file and column in each process, and at each fetch from S3.

**The fuzzer** takes a file apart, changes a field, a page or some bytes, and then mends the sizes
and checksums, so that the change gets past them. Its first 102,000 files found two faults, both in
footers. A row group of no rows that has values was skipped, and is now refused. A column that is
wrongly called all null is read by pyarrow and believed by DuckDB, and is now declined, so DuckDB's
nulls are the answer. A further 104,000 files found nothing.

Statistics that are false but consistent cannot be found without reading the pages, so the fuzzer
does not judge ranges. Some damaged footers abort pyarrow. That ends an executor, and the file is named.

**Folders.** Where a `key=value` folder and a stored column disagree, the table could be refused. But
that needs every value read, and the usual case, a day's folder over its times, has an obvious
meaning. So the stored column stays.
