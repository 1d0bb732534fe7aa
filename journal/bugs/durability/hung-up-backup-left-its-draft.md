# A backup that was hung up on left its draft

**Found by** an independent test of the operator's tools.

**How it showed.** After SIGHUP, a hidden file with uploads and answers lay beside the backups.

**Cause.** Only SIGTERM and SIGINT unwound the command.

**Fix.** SIGHUP and SIGQUIT do too, unless they are ignored, as under `nohup`. SIGKILL has
[its own fix](killed-backup-left-its-draft.md).

**Tests.** `test_a_backup_that_is_hung_up_on_leaves_no_draft`.
