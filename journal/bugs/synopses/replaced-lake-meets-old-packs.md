# A lake that was added again answered from the old table's packs

**Found by** an independent test of the core.

**How it showed.** A folder was converted to a Delta table, or its log corrected some partition values, and it was added
again under the same name. Exact answers had the old partition values.

**Cause.** A pack's id covered its files' paths and fingerprints, but not what a log says of them, nor how they are
read. Workers still had packs with those ids.

**Fix.** The id covers each file's logged values and its shape. Stored packs keep the ids that they have.

**Test.** `tests/samples/test_pack_ids.py`.
