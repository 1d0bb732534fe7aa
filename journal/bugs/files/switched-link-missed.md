# A refresh missed a link that was switched beyond a linked folder

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** `refresh()` took nothing for 16 s, and a pinned table stayed at the old files.

**Cause:** inotify watches the folder that a link led to, and a refresh trusted it.

**Fix:** Each look checks where linked folders lead. An add or a refresh lists everything, and reads a log
afresh.

**Test:** `test_a_link_that_is_switched_beyond_a_linked_folder_is_seen_at_once`, in
`tests/tables/test_confirming.py`.
