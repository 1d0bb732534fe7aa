# A drain exited with 0 and no proof if its files lay behind a link

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A worker's `data/logs` was a link to its data disk. It got SIGTERM while its coordinator restarted, and
exited at once with 0, though its files had no other copy.

**Cause:** A worker with no files needs no proof, and its search for any did not follow links, as a listing does. Nor did
the search by which an empty coordinator refuses to vouch, or that for a mount which another worker lacks.

**Fix:** Those searches follow links, each folder once. The test of whether an empty folder stands in for a lost one does
not: there, to find no files is the safe answer.

**Test:** The first two in `tests/repair/test_forgetting.py`.
