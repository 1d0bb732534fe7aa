# Delta Lake and Iceberg

## The problem

Analysts' tables are often in these formats, and any path inside one was refused, since its folder keeps the
files of deleted rows.

## Options

None was timed against another. They differ in what they can keep true.

| Option | Why not, or why |
| --- | --- |
| Scan through the libraries, or DuckDB's extensions | It would apply deletes. But a chunk would no longer be one immutable file, so fingerprints, the kernel, samples and the layout would each need a second path. |
| Use the log only as a list of paths | Simplest, and wrong. Delta's partition values are in the log, and need not be in folders' names or have the type that those suggest. A dropped Iceberg column would still answer. |
| **List by the log, and take its schema and partition values too** | Chosen. The files stay plain Parquet chunks. |

## How a schema change is noticed

Following compares listings file by file. So each listed file carries a digest of the schema, and a change of
schema makes every file look changed: pinned tables, reuse and stale warnings then need nothing new. The schema
itself travels once, beside the listing, so the two are of one commit.

A file that is inspected again keeps its chunk id, and so its samples, unless it stores a column that has just
come into the schema. Its old summaries call that column all null.

## What would have been wrong

- A refresh of plain files leaves out one that it cannot read, and for 10 s says nothing. After a compaction that
  would lose rows in silence. A commit is now taken whole or refused.
- The check for an unmounted disk keeps files whose folder has emptied. A log's word outranks it.
- For imported files, which have no ids, a swap of two names was expected to need refusing. It does not:
  pyiceberg moves each name in the mapping to its new field, and reads such files by name too.
- The newest metadata file in a folder may never have been committed. It cannot be told from the folder, hence
  `iceberg://`. A warning at first let such a folder in, but a warned answer is still wrong. It now needs a version hint.
- A commit with no files at first left the table stale, with its old rows, as an emptied folder does. But the log is
  certain. Such a version has no chunks and no synopsis, and the next one builds its synopses afresh.

## Left out

Deletes and renames were refused at first. [lake-deletes-and-renames.md](lake-deletes-and-renames.md) says how they came to be read.
