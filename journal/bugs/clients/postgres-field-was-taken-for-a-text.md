# `items[1].sku` was refused beside a rounding

**Found by** an independent test of clients. 0.4.0 answered it.

**How it showed.** So were `(geo).city`, and an item that joins more text to a group's key.

**Cause.** A field's name is parsed as a quoted text, so it was marked to find its type. And which links of a chain of `||` were marked
turned on what lay above them, so the key's copy did not match the key.

**Fix.** A field is no text, and a link goes by what lies beneath it.

**Test.** `test_duckdbs_own_forms_still_run` in `tests/postgres/test_meaning.py`, and two lines of `meanings.sql`.
