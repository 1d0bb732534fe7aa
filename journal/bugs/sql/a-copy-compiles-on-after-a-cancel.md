# A COPY compiled on after a cancel

**Found by** an independent test that cancelled five kinds of statement over Postgres, while each was compiling.

**How it showed.** Four ended at once. A `COPY` went on to the limit of 20 s on compiling. Its client was told the truth.

**Cause.** Its submit is a write, so the gateway waits for the reply, and cancelled only the job that came of it.

**Fix.** The coordinator asks each second whether the caller still waits. After a cancel or a timeout the gateway now says
no, and the refusal has a class of its own, which proves that this try recorded nothing. Only a first try is given up, as
an unanswered one may yet land. Describing it first, as for a view, would have compiled every `COPY` twice.

**Cost.** A slow coordinator no longer passes a `COPY`'s submit to another, as that could hide an unanswered try.

**Test.** `test_a_compile_ends_with_its_statement`, in `tests/e2e/test_costly_inputs.py`.
