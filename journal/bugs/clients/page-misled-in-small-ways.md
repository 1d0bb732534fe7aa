# The page misled in small ways

**Found by** an independent trial of the page in a browser.

| It showed | Cause | Fix |
| --- | --- | --- |
| A cancelled job's cost fell. | It was the last snapshot's. | An ended job shows its own. |
| A reload kept a draft but reset its options. | Only the text was stored. | The options are stored with it. |
| "96 3 to 1,019" | A range followed the value bare. | It is in brackets. |
| A plan was "Exact", with `\u000a` for its lines. | It was drawn as any answer. | It is called a prediction, and keeps its lines. |
| `0E-9` | Arrow spells a small decimal so. | The page writes the digits out. |
| An error of 0 got the decoder's words. | A field's limits include their ends. | The field says what it takes. |
| "0,000%" | The label ran off the plot. | The margin is wider. |
| Two early downloads had one name. | It had only the grade. | It has the version too. This one has no test. |

**Tests.** The last four of `tests/web/test_candour.py`, and the last two of `test_statements.py`.
