# A coordinator's memory crept up under mixed work

**Found by** `benchmarks/load/soak.py`, and a review of caches.

**It showed** as a main process of 340 MB after five minutes, and 700 MB after thirty.

**Cause.** In part, lookups that only cycles held, and memory that allocators kept. Caches of columns and of queries'
texts were also bounded only in number.

**Fix.** Once the process has grown by a quarter and 64 MB, it collects and trims. Caches of columns count their bytes,
and texts are kept by their digests. Decoded versions of tables seem to pile up too. That is not mended, and the half
hour has not been run again.

**Cost.** A full collection on the main loop, each time that it has so grown.

**Tests.** `tests/durability/test_memory.py`.
