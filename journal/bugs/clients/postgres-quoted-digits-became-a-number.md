# Quoted digits in a union or VALUES became a number

**Found by** an independent test of the Postgres port's fixes, against 0.4.0.

**How it showed.** `VALUES ('007'), ('010')` gave 7 and 10. No release had this.

**Cause.** A quoted value takes the type of the other arms, and quoted digits in another arm counted as an integer.

**Fix.** An arm that is quoted, or is text, gives no type.

**Tests.** `tests/postgres/meanings.sql`, whose rows a real server gave.
