# A call could wait for ever

**Found by** a review of the design, by reading.

**How it showed.** About 25 calls between processes gave no time limit, so one to a frozen planner, gateway or
coordinator lasted as long as the link. So did one whose handler failed with a text that is not Unicode, such as the
name of some files, as that reply was never sent.

**Cause.** `Link.call` waited without limit by default.

**Fix.** It has no default. Work whose length turns on its input or its queue is called `WHILE_ALIVE`: one ping at a
time watches all such calls of a link, and two minutes of silence fail them. A fixed limit would fail a long build or
recount that is making progress. A handler that hangs in a process that still answers is not caught by this.

**Test.** `tests/wire/test_calls.py`.
