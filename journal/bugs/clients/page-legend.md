# A legend named the wrong lines

**Found by:** An independent test of the page in Chromium.

**How it showed:** If one key was the empty string, each name had another line's colour.

**Cause:** The unnamed series was dropped before the colours were dealt.

**Fix:** Colours go by each series' own place, and an empty key is shown as `''`.

**Test:** `test_a_legend_names_the_right_lines_if_a_key_is_empty` in `tests/web/test_answer.py`.
