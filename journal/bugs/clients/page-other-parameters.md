# An answer stood under another job's parameters

**Found by:** An independent test of the page in Chromium.

**How it showed:** With two jobs of one text, the editor could hold the first's parameters above the second's answer. A
text with CRLF was taken for a draft.

**Cause:** The editor compared only the SQL, and a textarea changes line ends.

**Fix:** It compares the options too, heads the answer with them, and changes line ends as the textarea does.

**Test:** `test_an_answer_never_stands_bare_under_other_parameters` and the test after it, in `tests/web/test_live.py`.
