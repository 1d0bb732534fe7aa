# An upload that waits for a new gateway can be refused

**Found by** an independent test of the latest fixes.

**How it showed.** With `Expect: 100-continue` it got 409, though nothing else had written. It worked when sent again.

**Cause.** The prompt hides when its connection was made, so it is dated before the gateway started.

**Fix.** None has been tried.

**Test.** None yet.
