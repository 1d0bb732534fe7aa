# A `DELETE` with `public.orders.id` removed every row

**Found by** an independent test of writes.

**How it showed.** An inner alias was also named `orders`, and the condition became `orders.id = orders.id`.

**Cause.** The gateway stripped `public.` from the tokens, and knew nothing of scopes.

**Fix.** `parse` resolves `public` like any schema, by scope, and refuses a column that a nearer name would capture. The old check went by the whole query, and would have refused Metabase's `(SELECT public.t.id FROM public.t) AS "T"`.

**Test.** `test_a_column_with_its_schema_is_never_taken_for_an_inner_tables` in `tests/writes/test_conditions.py`.
