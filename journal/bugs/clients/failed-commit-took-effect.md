# A COMMIT that was answered with an error replaced its table

**Found by** an independent test of the clients.

**How it showed.** One coordinator lost etcd for 16 s. Its client got `57P03`, the others finished the job, and a repeat
doubled the rows.

**Cause.** The job stored the table by itself, and the gateway reported `Unavailable` as a failure.

**Fix.** The job stores nothing. If any attempt at the commit itself had no answer, and none succeeds, the client gets
`08007`. A `COPY` gets `40003`. The Python client's `Unavailable` says when a write may yet take effect.

**Cost.** None.

**Tests.** `tests/postgres/test_outcomes.py`, and `tests/faults/test_told.py`.
