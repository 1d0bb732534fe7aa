# A COPY compiles on after a cancel (open)

**Found by** an independent test that cancelled five kinds of statement over Postgres, while each was compiling.

**How it showed.** Four ended at once. A `COPY` went on to the limit of 20 s on compiling. Its client was told the truth.

**Cause.** Its submit is a write, so the gateway waits for the reply, and cancels only the job that comes of it.

**Not fixed.** Describing it first, as for a view, would compile every `COPY` twice. The coordinator should instead learn
of the cancel, and refuse the submit before it records the job.

**Test.** `test_a_compile_ends_with_its_statement`, in `tests/e2e/test_costly_inputs.py`, as an expected failure.
