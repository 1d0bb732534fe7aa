# Reading from S3

**Problem.** A scan made one blocking request for each column of each row group: 36 for three columns
of a 64 MB chunk, or 1.8 s at 50 ms, where the scan itself takes 25 ms. The aim was at most twice the
time from disk.

**Choice.** Fetch merged ranges in parallel into a sparse file, which DuckDB and the decoder both
open. A slice is told its scan's next chunks, and whatever it asks of one chunk is fetched for those
too. The fetching goes on between slices, in the executor. In the worker's own process it would
survive a change of executor, but a footer that crashes its parser would then take the links down.
The decoder fetches a time column only when the footer cannot settle the filter.

| Client | CPU for a request of 1 KB | 128 KB | 512 KB | 2 MB |
| --- | --- | --- | --- | --- |
| pyarrow (until [ranges had to be of one version](#ranges-of-one-version)) | 0.78 ms | 0.87 | 1.34 | 2.49 |
| obstore | 0.39 ms | 0.59 | 1.08 | 2.04 |

obstore would save a third, but needs a second library to read profiles and credential files, which
work today.

**Result.** `docs/guide/tables.md` has the times. Against the same version's disk scan, three small columns
take 2.9 times as long, and five take 1.9 to 2.3 times. Against 0.1.0's they take 1.8 and 2.1 to 2.2
times. **The aim is missed,** and by more on an overloaded machine, where the server, the proxy and the
workers compete: 1.6 to 6.8 times.

The round trips are hidden, and CPU is what remains. A chunk's 26 requests cost 42 ms of it, against
23 ms for the scan. About 27 ms are in user space, most of that in the client, and 8 ms in writing the
copy. A copy in shared memory saved nothing, and nor did merging across gaps of 1 MB. I had guessed
that a request costs 0.5 ms. The next thing to try is signing and sending requests without the SDK.

Row groups are skipped only for probes. A scan fetches all those of a chunk that is not pruned.

For comparison with the manual's figures, 0.1.0 took 1.3 s from disk for the scan of three columns, 1.4 s for
that of five, and 0.2 s to add the table.

## Ranges of one version

pyarrow's client sends no `If-Match`, and reports a short reply as whole, padded with whatever was in
memory. Comparing the ETag before and after missed an object that was replaced and put back. Neither
can be mended from outside, so it had to go.

| Client | CPU for a request of 1 KB | 512 KB | 2 MB |
| --- | --- | --- | --- |
| pyarrow | 0.64 ms | 0.88 | 1.87 |
| botocore's signer and urllib3 | 1.57 | 1.56 | 2.56 |
| Our signer and `http.client` (kept) | 0.44 | 0.65 | 1.40 |

Those are the least of three runs on a busy machine. I guessed that botocore and urllib3 would match
pyarrow, and they made scans take 10 to 55% more CPU. With the third, `benchmarks.storage.s3` on 12 chunks takes
the same CPU as with pyarrow, within a tenth. A test compares its signatures with botocore's.
obstore was not tried again, as it would need botocore for credentials too.
