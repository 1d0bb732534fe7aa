# The audit log kept unquoted values, and a COPY's destination

**Found by:** a review of the known limits of purges.

**How it showed:** After a clean purge, the log still had `PIVOT people ON who IN (zoe)`, a refused `WHERE who = zoe`, an
alias `AS zoe`, and the destination `/out/for-zoe`.

**Cause:** Only what looked like a literal was masked.

**Fix:** A purge keeps only the words that are known to be no values: DuckDB's keywords, types and called functions, and
the names of tables and columns. It masks a destination once it has seen that the files are gone, as purges find them by
it. If they go later, the coordinators clean their disks again before the purge is clean.

The test of a marked value then found the old text in jobs on `system.audit`. A purge now deletes those, after it has
masked the log and raised the fence, and names the tables that were made from them.

**Rejected:** Masking words as a record is written. That needs the catalog's columns for each query, and takes aliases from
the logs of clusters that never purge.

**Cost:** After any purge, earlier records lack their aliases, and the columns of dropped tables that they do not list. A
table's purge takes where its deleted outputs were, but for the allowed place. The first purge after an upgrade rewrites
the whole log. A value that is a keyword, or names a table, stays.

**Test:** `tests/purge/test_traces.py`, and `tests/purge/test_marked.py`.
