# The main process lexed each refused query

**Found by:** A test of costly inputs, which measures that process's CPU.

**How it showed:** A refused query of 64 KB took it about 0.2 s.

**Cause:** The audit record needs the query's tables, its masked text, and whether it has a `PIVOT`. The first was found
on a thread, and the others on the loop.

**Fix:** All three are errands for an executor if the text is long. With no planner, a thread does them, as a refusal
must still be recorded.

**Test:** `test_others_are_answered_beside[many_tokens]`, in `tests/e2e/test_costly_inputs.py`.
