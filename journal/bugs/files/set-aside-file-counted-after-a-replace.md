# A file that was set aside counted again when its table was replaced

Found by an independent test of the operator's tools.

**How it showed.** `replace=True` gave 1011 for 11, fresh and with no warning.

**Cause.** A first version began with an empty state.

**Fix.** It inherits what the old table had set aside, unless the add accepts it.

**Test.** `tests/repair/test_set_aside.py`.
