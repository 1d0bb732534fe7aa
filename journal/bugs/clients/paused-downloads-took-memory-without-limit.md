# 21 paused downloads took 4.7 GB

**Found by:** An independent test of the limits. Postgres clients took 80 MB each.

**Cause:** Each reader held several pages of 16 MB, decoded and formatted whole, from no budget.

**Fix:** `gateway/pages.py`. Past eight readers, each holds a copy of 2 MB, and pages lie in a cache of 256 MB. Pieces shrink with the square of
the number of readers, and there are at most 1,000. A budget that readers wait for was rejected: a cursor may pause for ever, and a few would stop
all downloads. Copies as small as the pieces were too, as a page that left the cache would be read again for each 128 kB.
The same 21 now take 0.4 GB. Large windows of JSON are made whole, so they are made two at a time, and refused while 256 MB wait for clients.

**Test:** `tests/http/test_pages.py`.
