# The countdown followed the forecast, and not the job

**Found by** an independent trial of the page in a browser.

**It showed** "about 36 s left" under 2 s before the end of a job that had waited behind three others, and nothing for a
job that cost more than predicted.

**Cause.** The share done was the cost spent over the cost predicted, and time in a queue counted as the job's own pace.

**Fix.** The share done is that of the chunks in the last snapshot. Their cost gives the work left, to which that of the
jobs ahead is added. A job that should have ended says that it is taking longer than expected. In one run behind three
jobs, the countdown stayed within 1.1 s of the truth over its last 7 s. Behind more than eight jobs there is none.

**Tests.** `tests/stages/test_outlook.py` and `tests/web/test_candour.py`.
