# Tests that rested on a quick coordinator or page

**Found by** an independent study of tests that fail now and then. It read the new tests, and ran them while pausing their
processes at random moments and at random lines.

**How it showed.** The test of an unconfirmed run in the page failed with a slow browser. Four tests of statements could
fail by reading, two of them by passing although they are expected to fail.

**Cause.** The page's test pressed Run until a job was shown, so a slow reply let it start a second. Three tests sent a write
with no revision to one coordinator just after a write through another, and it is fenced if the first hears of that over
50 ms late. One assumed that its later write took longer than those 50 ms.

**Fix.** Run is pressed until one press is taken. Those writes first read the revision through their coordinator. The later
write begins only once the 50 ms are over.

**Test.** `tests/web/test_live.py` and `tests/stages/test_effects.py` themselves.
