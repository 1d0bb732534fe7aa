# A large COPY, or a LIMIT that outgrew its stage, took other rows

**Found by:** A review of the [first fix](copy-took-another-route.md), and an independent test of clients.

**How it showed:** Past 512 MB, a `COPY` of an unordered `LIMIT` or window wrote other rows than its query gave. So
did a plain query once its `LIMIT` passed `lookup_mb`. Past 64 MB, a sorted `COPY` wrote some blocks of rows out of
order.

**Cause:** The coordinator held a `COPY`'s whole answer, and gave up for fragments, which cut by values. One task
wrote all the parts by a bare `UNION ALL`.

**Fix:** A stage's pages are handed on as they are. Each has a fragment of its own, and a range exchange keeps their
order. A `COPY` skips its stages only if nothing in them minds an order. Fragments take an unordered `LIMIT` by chunk
and by place in the chunk, which does not turn on how chunks are shared among tasks.

**Cost:** Such a `LIMIT` reads no shards. An answer of several parts passes through one exchange.

**Test:** `tests/e2e/test_routes.py`, and `test_an_unordered_limit_...` in `tests/sql/test_routes.py`.

A join to a lookup needed [one more fix](joined-limit-took-other-rows.md).
