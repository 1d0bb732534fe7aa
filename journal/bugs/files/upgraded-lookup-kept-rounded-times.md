# An upgraded table kept the times that 0.4.0 had rounded

**Found by:** An independent test of upgrades.

**How it showed:** With a stated `TIMESTAMP_S`, a scan counted 800,000 rows before a day, and a join 720,000. A list that
a new add refuses, `[1,b]` as `INTEGER[]`, still gave `[1, NULL]`.

**Cause:** Such times are now cut and not rounded, and a list's items are checked. But `table.EDITION` had not been
raised, so all that 0.4.0 had derived was trusted.

**First fix:** Only the stored rows of joins were dropped. That left rollups, shards, samples and summaries.

**Fix:** The edition is 3. Files whose times may have been rounded become new chunks, so nothing that was derived from
them is used. Text with a stated nested type, coarse time or `%n` format is inspected again. Other text is not, so that
the new refusals of doubtful rows stop no table that is in use. A footer that the old summaries had disproved is
corrected before they are set aside.

**Left open:** A text file that has had replicas gets a new chunk with its old summary, so its range of a `%n` time may be
a microsecond late. For its lists, see upgrade-did-not-check-replicated-lists.md.

**Cost:** Every table's rollups and shards are built again, once.

**Test:** `tests/tables/test_converted_rows.py`.
