# A new table took deleted and skipped files from other names

**Found by:** An independent test of the fix in `second-table-lacked-repaired-files.md`, on real processes.

**How it showed:** After a worker had gone, a new table was fresh, and had the rows of a file that it should not have.

| The file | Cause | Fix |
| --- | --- | --- |
| Lay in `logs/_rejected`, which a listing of `logs` skips | Any path below the source passed for one of its files. | A replica is taken only if a listing would take its path. Purges keep the wider rule. |
| Was deleted or removed, and a pinned or dropped table still had its replica | Only that name's record of deletions was read. | Every sharing name's record is read, unless a table that follows its files counts it. |
| Was deleted where only a pinned table saw it | A pinned table records that it differs, but not in which files. | Its files are in doubt in the new table, which is stale until an operator decides. |

**Cost:** That doubt also arises if the pinned table only lacks new files. It arises for any file that only a pinned table
kept through the loss of a disk, as that table then no longer knows whether it differed.

**Test:** `tests/repair/test_other_tables.py`.
