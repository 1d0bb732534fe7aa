# A refused add named a refresh of a table that did not exist

Found by an independent test of the operator's tools.

**How it showed.** The command in the message said that there was no such table.

**Cause.** The add quoted a stale table's remedy.

**Fix.** `remedies.for_add` words it for the add.

**Test.** `tests/repair/test_announced_calls.py`.
