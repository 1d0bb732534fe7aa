# `(x::numeric + 1)::text` had 18 places

**Found by** a seeded comparison with a real PostgreSQL, through a view, and then by trying forms like it.

**Cause.** Postgres keeps each value's own places. The text of such a value was refused only if the cast or the choice came last.

**Fix.** Places are traced through arithmetic, aggregates, arrays and views.

**Cost.** `sum(coalesce(price, 0))::text` is refused too, as Postgres gives `0` and not `0.00` where all are null. `round` states the places.

**Test.** Lines of `tests/postgres/meanings.sql`, and `test_a_views_numeric_of_varying_places_is_not_spelled_with_the_most`.
