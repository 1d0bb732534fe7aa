# A damaged label brings back a file that went while its table was dropped

**Found by:** A long run of the model of files: `python -m faults.replicas --seed 42 --steps 85`, at step 59.

**How it showed:** A fresh answer counted one file twice. It had been renamed between a drop and an add. Then a worker's disk was wiped,
another's labels were damaged, and the coordinator restarted. A short test of those steps gives the same.

**Cause:** By reading, an add that finds an original gone notes that only in the replica's label, and a later sweep removes the replica.
If the original's disk is lost first, the label is the only evidence. A damaged label is made again from the dropped table's history, which
lacks that note, so the next search takes the replica back.

**Not fixed,** and no fix has been tried. The add should put such files in the `Retired` record, in its own commit.

**Test:** the expected failure in `tests/repair/test_lost_labels.py`.
