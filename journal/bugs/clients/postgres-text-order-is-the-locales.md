# Text sorts by its bytes

**Found by** reading the manual, which listed it as a difference.

**Why it stays.** Postgres has no one order. A database sorts by the locale that it was made with: `C` puts `B` before `a`, and `en_US` after it.
The seeded comparison sorts and compares texts against a `C` database, and they agree. Any other order would differ from that one, from
Foresum's other clients, and from the least and greatest values by which files are pruned. The locale decides `\w` too.

**Fix.** `SHOW lc_collate` now says `C`, where it failed, and setting another is refused.

**Test.** `test_the_order_of_text_is_told` in `tests/postgres/test_meaning.py`.
