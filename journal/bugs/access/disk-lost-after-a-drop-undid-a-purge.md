# A disk that went after a drop undid the purge

**Found by** an independent check of the last fixes.

**It showed** as erased rows in a later table of that name. The table was dropped, a worker's disk was unmounted, the name was
purged, and the disk came back. A replace by another source, or by an upload, did the same as the drop.

**Cause.** Nothing knew the folders of a table that was gone.

**Fix.** One rule, stated in `catalog/barring.py`: an old file is barred where the purge could not look. So a drop or a replace
records the table's folders (`catalog/former.py`), and the purge itself asks the workers which are missing. It then removes
the others from the record, as a folder's name may be the erased value.

**Cost.** A small record for each dropped table on workers' disks. Its purge asks each holder once, and lists the old source
where a folder is missing. The record has at most 64 folders of a worker, mount points first, so the loss of a deeper
folder that is a link, or is swapped, can be missed. So is a disk whose worker does not answer the purge.

**Tests.** `test_its_disk_goes_after_the_drop` and the next, in `tests/purge/test_returning.py`.
