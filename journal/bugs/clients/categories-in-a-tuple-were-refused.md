# Ordered categories in a tuple could not be uploaded

**Found by** an independent test of nested categories, which compared 55 nestings with the build before.

**How it showed.** A struct with unnamed members, one of them ordered text, failed with `can not be converted to a DuckDB
Type`. It had been a `TUPLE` of text.

**Cause.** The type around nested categories was always spelt `STRUCT("" ...)`.

**Fix.** With no names, it is spelt `TUPLE(...)`.

**Test.** `test_so_they_do_in_a_tuple`, in `tests/client/test_nested_categories.py`.
