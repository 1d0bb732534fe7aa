# Writing a result whole and once

**Problem.** A large result could leave the cluster only through a coordinator and a client. `COPY ... TO` has workers write it, but tasks are
retried and duplicated, owners change, and an owner that has lost its job may still be running.

| Question | Options | Choice |
| --- | --- | --- |
| Which path runs it | Teach stages, large state and fragments each to write, or always run fragments | Fragments. One route is added, and any query and size works. A `COPY` therefore gains nothing from rollups. |
| Who encodes Parquet | Arrow from streamed batches, or DuckDB's `COPY` | DuckDB, in the executor's scratch folder, so its confinement is unchanged. Arrow would need its own rules for `ENUM`, `UUID` and partition names. DuckDB writes `HUGEINT` as a double, so that is cast. |
| Files or ledger first | Commit the snapshot and then move the files, or the reverse | Files first. A client that hears of success can read them at once. A new owner finds its job's token in `_SUCCESS`, and reports that attempt. |
| S3 | Pending multipart uploads, as in Hadoop's magic committer, or staged objects and a copy | A copy. Neither is atomic, and staged objects can be listed and removed by prefix. |
| Cleaning up | By the owner, or from a record in the ledger | A record, written before the staging folder is made. |

These were weighed by reasoning. Only the chosen ones were built.

**Two races that the first sketch had.** Deleting a staging folder while a late commit renames a folder inside it could publish a half-deleted
output. So the staging is renamed before it is deleted. In S3, a late commit could begin copying after the cleaner had seen no claim. So the cleaner and the
committer now race for one conditional write, and the cleaner carries out a commit if it loses.

**What S3 cannot give.** While objects are copied, a reader that ignores `_SUCCESS` sees a part.

**Tests.** `tests/unload/test_stores.py` cuts a commit short at every request, rename and sync, and then retries it, takes it over or gives it up.
