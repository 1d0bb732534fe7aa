# A line chart guessed wrongly at its keys and times

**Found by:** An independent test of the page in Chromium.

**How it showed:** Keys whose days did not overlap were one unnamed line. Weeks such as `2026-05` were labelled as
months. Days 1, 2, 10, 20 and 30 were an unbroken line.

**Cause:** Any key that followed from the time parted no lines, every `YYYY-NN` was a month, and a gap was judged by the
median step.

**Fix:** Only a key that matches the time, its weekday or its hour one to one is left out, and it is read with the time.
Such periods label the axis with their own text. A gap is judged by the least step.

**Test:** Four tests from `test_keys_whose_days_do_not_overlap_are_different_lines`, in `tests/web/test_answer.py`.
