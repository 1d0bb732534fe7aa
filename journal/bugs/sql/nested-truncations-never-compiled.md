# Three nested date_trunc calls never compiled in a time zone

**Found by** an independent test of queries.

**It showed** as a refusal at the limit on compiling, in any zone but UTC.

**Cause.** The macro that keeps the repeated hour apart named its argument 24 times, and a macro copies at each mention.

**Fix.** A lambda binds the argument, which leaves four copies. Five levels bind in 1.3 s. Seven would still pass the
limit.

**Cost.** Truncating a `TIMESTAMPTZ` to an hour or less, outside UTC, takes twice the CPU: 1.0 s for 3 million rows,
where it took 0.5 s.

**Tests.** `tests/e2e/test_ending.py`.
