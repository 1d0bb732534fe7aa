# A worker's caches took all its open files

**Found by** an independent test of ordinary work with default settings.

**It showed** as jobs that waited for good with "Too many open files", under a limit of 1,024.

**Cause.** Each decoded column, kept pack and lookup is a file in memory. The caches allowed 8,192 of a kind, whatever
the limit.

**Fix.** `Shared` itself keeps a descriptor only within a share of the limit. Past that it keeps a mapping, and crosses
to executors as a copy. To shrink each cache instead would not have bounded one read of very many columns.

**Cost.** Copies, under a low limit only.

**Tests.** `tests/executors/test_descriptors.py`.
