# Tables that an older release stored

## The problem

Both earlier releases misread some files, and asked users to refresh or add their tables again. Until
then the wrong answers were called exact. The second one's decoder could also have put a misread page
into a rollup, and no footer shows which.

## Options

| Option | Why not |
| --- | --- |
| Refresh in the background | The first jobs after an upgrade would still be wrong. |
| Answer meanwhile, marked as stale | A warning beside a wrong number is a wrong number. |
| Add every table again | Chunk ids change, so running jobs and all samples are lost. |
| Jobs wait for an inspection that takes every old file or fails (chosen) | The first job waits about as long as adding the table took. |

Each shape of file names the edition that found it, so a worker that is down during the upgrade has its
files inspected when it returns. Until then its table is stale. A synopsis names its edition too. Of an
older one only the row samples are kept, since they give no exact answer and prune nothing.

An ordinary refresh leaves a bad file as it was and takes the rest. That would have kept a misread CSV
file for good, so an outdated file fails the whole survey instead.

The copies of large files that the first release stored are hashed whole, once. Those that the second
release has refreshed since are not: nothing tells them from copies that it compared itself, and to
hash every copy would hold all jobs up for as long as a full scan of both.
