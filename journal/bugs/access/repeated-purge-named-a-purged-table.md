# A repeated purge named a made table that had been purged

**Found by** the test that puts a marked value through every feature, in about half of its runs.

**How it showed.** A table and one made from it were purged while a worker was away. After its return, the first purge
named the made table until that was purged once more.

**Cause.** The return repeats the first purge. If the made table's own had yet to strike the worker off, the repeat took
over its name, and then wanted a purge that began later than itself.

**Fix.** A new purge cleans every disk itself, so it takes over no name whose own purge has cleared the ledger.

**Tests.** `test_a_repeat_does_not_ask_for_a_made_table_to_be_purged_again`, and `tests/purge/test_marked.py`.
