# Held copies filled a worker's disk

**Found by:** An independent test of the holding of rolling tables' files, on real processes. No release had it.

**How it showed:** A worker had 450 MB free, and objects rolled in S3. Its disk filled, and each job waited on
"No space left on device".

**Cause:** A worker copied up to 512 MB, whatever was free. A waiting job kept asking for the copies that held it up.

**Fix:** Copies take at most a quarter of the room that would be free. They all go if they come to be over half of it.

**Cost:** A worker with under 2 GB free copies less, so its jobs may move more often.

**Test:** `test_copies_leave_room_on_the_disk_and_give_way_when_it_fills`, in `tests/tables/test_holding.py`.
