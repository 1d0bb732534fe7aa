# A float that was cast to `numeric` kept 17 digits

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** `atanh(tanh(7)::numeric)` differed in its 11th digit. As text, such a value had two more digits, or an exponent.

**Cause.** Postgres keeps 15 digits. The cast leaves the float as it is, so that an estimate keeps its bounds and a filter still prunes.

**Fix.** It is cut to 15 digits where it becomes text, or goes to a function that can magnify the last ones. Text that would need an exponent is refused.

**Test.** Lines of `tests/postgres/meanings.sql`.
