# A view rounded a column that had since widened

**Found by** an independent test of clients.

**How it showed.** Once a later file made a `DOUBLE` of a `BIGINT`, a view's `sum(spend)::numeric` was 3 for 3.45. With more places, `price / imps` lost them.

**Cause.** The view's text had casts and roundings that were harmless only for the types of that day.

**Not taken.** Keeping the text as written, and translating it at each read. Views are spelled out before their tables are refreshed, and a
second text would have to be withheld and purged as the first is.

**Fix.** A view gets forms that lose nothing: a decimal zero is added in place of a cast, and a decimal is multiplied in place of being rounded.
A choice or a union that had to be given places fails once an operand has more, and says to make the view again.

**Still open.** What needed no rewriting on that day has DuckDB's meaning for the new types, as a view of any other client has.

**Test.** `tests/postgres/test_widening.py`, with an expected failure for that.

**Since.** [What cannot have Postgres's meaning now fails](../../design/clients/postgres-meaning-or-failure.md), which ends what was open here.
