# Very many ordered categories failed every query of an upload

**Found by:** An independent check of recent fixes.

**How it showed:** Five rows cut from a frame with 100,000 ordered categories took 10 s a query. With 400,000 each failed while compiling.

**Cause:** The `ENUM` listed every category, and a query spells its types many times.

**Fix:** With over 1,000 unused, it lists those in use, as after a purge. Over 1,000 in the order of their text need no `ENUM`.
Over 100,000 in use in another order are refused at upload, since text would give wrong answers.

**Test:** `test_a_few_rows_of_very_many_categories` and the next, in `tests/purge/test_categories.py`.
