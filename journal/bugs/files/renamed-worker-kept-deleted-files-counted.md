# A worker that came back under another name kept its deleted files counted

Found by an independent test of the operator's tools.

**How it showed.** Fresh answers were 122 for 111, for good.

**Cause.** A name was bound to a folder, but a folder to no name. The old name's files were out of sight for ever.

**Fix.** A folder is refused a new name while tables have files under its old one.

**Test.** `tests/repair/test_workers_folders.py`.
