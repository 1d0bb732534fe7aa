# Views and tables of 0.4.0 kept a wrong meaning in silence

**Found by** an independent review of the fixes to the Postgres port.

**How it showed.** A view that 0.4.0 made with a union of decimals still gave 1 for 1.05. A mean that it had stored still rounded as a float.

**Cause.** A view keeps the text that its release wrote, and a table its rows.

**Not taken.** Translating the stored text again. No release recorded which port a statement came by, so that would change the views that
were made in Python, and would rewrite some parts twice. A table's lost digits cannot be had again at all.

**Fix.** `Entry.kinds` is None in what an earlier release made. Each statement over Postgres that reads such a view gets a warning that names it,
if today's rules would change or refuse its text. So does one that reads such a table with a float, a decimal or a sum.

**Cost.** One more translation for each such view that a statement reads. One that was made on another port may be named needlessly.
Readers on other ports are not told. A table that 0.3.0 made cannot be told from an upload, but that release rewrote nothing.

**Test.** `tests/upgrade/test_postgres_meaning.py`, on a folder that 0.4.0 wrote.
