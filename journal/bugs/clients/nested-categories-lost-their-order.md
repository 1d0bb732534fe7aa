# Ordered categories inside a list or a struct compared as text

**Found by** a trial of uploads from Polars.

**How it showed.** Over a `List(Enum(["low", "high"]))`, the `max` of the items was `low`.

**Cause.** Only a column that was itself an ordered dictionary was noted as an `ENUM`.

**Fix.** An upload notes the type of any list, array, struct or map that holds one, as a saved result already did.

**Cost.** Such items are now an `ENUM`, and count towards the limit on those. A nested column that 0.4.0
uploaded stays text until it is uploaded again or purged.

**Tests.** `tests/client/test_nested_categories.py`, and the last test of `tests/purge/test_categories.py`.
