# Replicas kept a folder that a user had rotated or cleared

**Found by:** An independent test of the core, on real processes.

**How it showed:** After `mv current day; mkdir current; gzip day/*`, fresh answers counted each row twice. After
`rm -r sales; mkdir sales` during a worker's restart, they had the old parts beside the new ones.

**Cause:** An empty folder in place of another counted as a lost disk. Without replicas that fails loudly. With them,
the files stayed in silence.

**Fix:** Nothing is lost if the old folder is found, by its inode and generation, among those that hold the files now. Nor
if the new folder has been given its inode. In any other swap of a plain folder, the replicas keep the files and the table
is stale until an operator decides. The doubt is on the replicas' labels too, so a drop and an add do not silence it.

To call every such swap a deletion was rejected: see emptied-folder-passed-for-a-deletion.md.

**Cost:** A replicated folder that is moved out of its table, or cleared unwatched, may need `refresh(remove=...)`.

**Test:** `tests/repair/test_remade_folders.py`.
