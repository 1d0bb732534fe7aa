# An Iceberg manifest kept its first sequence number

**Found by** a review of the design, by reading.

**How it showed.** If a later list gave a manifest another number, deletes were matched to its files by the old one. It
was not shown with a real writer.

**Cause.** The cache's key left out the number that new entries inherit.

**Fix.** The key has it.

**Test.** `tests/tables/test_inherited_sequences.py`.
