# Two views that were replaced at once came to read each other

**Found by** a second independent test of the core.

**How it showed.** Both statements were acknowledged, and neither view could then be queried.

**Cause.** The check for a circle came before the commit, which expected only the view's own key.

**Fix.** The check is repeated for each commit, which expects the mark of every name beneath the view.

**Test.** `test_a_view_in_flight_cannot_close_a_circle` in `tests/durability/test_making.py`.
