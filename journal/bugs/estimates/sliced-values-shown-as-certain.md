# Slices claimed to know three things that they did not

**Found by:** An independent test of early answers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sum(1) OVER ()` was 3 for 4 in a ready answer, with no bounds. | A window that read no aggregate passed for a key. | Every window is a measure, as in a leaf. |
| A histogram lacked a bucket, with `unseen` of 0. | The buckets seen were counted, and a heavy key's made up the number. | Only the buckets that light keys can fill are counted. |
| A `count_if` over no rows had a value, and was null in the end. | It was estimated as a count. | It is estimated as a sum of zeros and ones. |

**Cost:** Such a window has `_low` and `_high` columns, and is ready only once no group can be missing.

**Test:** The last three in `tests/estimate/test_rows.py`.
