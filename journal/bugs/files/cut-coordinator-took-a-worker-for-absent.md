# A coordinator that was cut from a worker took it for absent

Found by an independent test of the core under faults.

**How it showed.** It ended a file that the worker still had, forgot its announced files for good, and refused its announcements.

**Cause.** Each decision went by that coordinator's own links.

**Fix.** Beats name the workers that each coordinator reaches. A verdict that such a worker could refute is void, and a call that
needs it gets a 503. See [the design](../../design/files/calls-cuts-and-damage.md).

**Test.** `tests/repair/test_cut_coordinators.py`.
