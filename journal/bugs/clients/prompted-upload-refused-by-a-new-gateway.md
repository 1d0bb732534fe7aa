# An upload that waited for a new gateway was refused

**Found by** an independent test of the latest fixes.

**How it showed.** With `Expect: 100-continue` it got 409, though nothing else had written. It worked when sent again.

**Cause.** It was dated after the prompt had been sent. That hid when its connection was made, so it was taken to be older
than the gateway.

**Fix.** It is dated before the prompt, and then as any long request is.

**Test.** `test_the_prompt_for_its_body_does_not_hide_when_it_connected` in `tests/http/test_arrivals.py`.
