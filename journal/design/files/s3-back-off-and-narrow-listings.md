# S3: backing off, and listing less

**Problem:** A request had three tries in 0.25 s. Under a rate limit some request of each batch ran out of tries, and the
whole batch or listing began again, so an add never ended. A glob listed everything under its fixed folders, and each look
at a Delta table listed its whole log twice.

**Backing off.** A throttled request now pauses for a random time that doubles, up to 2 s. It gives up once the store has
served its process nothing for 3 s, so a job still says promptly that it waits for an outage. A listing's later pages are
given 30 s for any passing fault. On one worker, with 400 small objects, in one run on a busy machine:

| Store | Add | Scan | Requests of the add: sent, served |
| --- | --- | --- | --- |
| 50 requests a second | 45 s | 20 s | 4,920, 1,614 |
| 30% of requests get 503 | 20 s | 6 s | 2,353, 1,657 |

At that rate the add's floor is 32 s, and the scan's 17 s. A shared pace that slows at each 503 would send fewer requests.
It was not built: under a fixed share of 503s it would slow without end, unless tuned to that share.

**Listing.** Walking level by level with a delimiter costs a request for each folder, which is worse than a flat listing
for many small partitions. So the listing stays flat. When a page ends inside a folder that cannot match, the next page
starts after that folder. That never costs more pages than before. A folder that may be a lake's log is still seen at least
once, and `metadata` and `snapshot` are listed whole, as only their names tell.

Keys are asked for in URL encoding only after a page has failed to parse, so that nothing changes for stores that work.

**Test:** `tests/tables/test_s3_scale.py`.
