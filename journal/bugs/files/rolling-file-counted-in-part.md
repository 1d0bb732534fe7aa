# Half a text file was counted beside a deletion

**Found by:** An independent test of the fix for rolling folders. No release had it.

**How it showed:** A writer added 50 rows, and 50 more 0.7 s later, while an old file was deleted. Fresh counts had half
the file: 7 of 105 in a rolling folder, and 20 of 120 in a quiet one if the first half was renamed into place.

**Cause:** That fix skipped the wait of 1.5 s after any rename, and in a rolling folder after a first close.

**Tried, and undone:** Trusting only a rename, in a folder that rolls. A file that was renamed and then added to still
counted in part.

**Fix:** The guess is gone, so every text file must lie still. Jobs end because their files are held: see
rolling-text-files-starved-jobs.md.

**Test:** `test_a_file_that_is_added_to_after_its_rename_is_not_counted_in_part`, in `tests/tables/test_rolling.py`.
