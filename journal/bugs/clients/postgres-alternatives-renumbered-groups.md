# Reordered alternatives renumbered their groups

**Found by** an independent test of the fixes to the Postgres port.

**How it showed.** `substring('al' from '(l)|(l)o')` did not give `l`, and `\1` read another group. In `(?i)a|ab`, the shorter still won.

**Cause.** The longer alternative was moved first with its groups. A leading flag counted as part of the first alternative.

**Fix.** Groups that are read keep their order, so there the first alternative wins. A leading flag is set aside.

**Test.** `tests/postgres/test_stars_and_groups.py`.
