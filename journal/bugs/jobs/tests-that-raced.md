# Tests that slept or raced

**Found by:** An independent study of why the tests failed now and then.

**How it showed:** The chart's test failed 5 times in 16. The page's tests lost an event when the page reconnected.
Others could fail by reading.

**Cause:** The chart's test did not wait for its cluster. The stand-in coordinator had one queue for all streams, and
sent nothing while idle. Other tests slept for half a second, timed a double click, or asserted just after a kill.

**Fix:** Each now waits for what it means: health, the pool's size, the news of kept runs, or the first estimate. The
double click sets its own clock. The stand-in gives each stream every event. Three tests still depend on time, as it is
their subject: two of deadlines, and one that no worker of a group falls silent.

**Test:** Those tests themselves, run beside a load on every core.

Two tests on real clusters now have their scans wait for the first estimate without limit. An independent reading found
that weaker, so `test_by_default_even_a_quick_sweep_waits_for_the_first_answer` checks the default in simulated time.

A run of CI failed the layout's test with two workers. It gave a job eight tries to read every block, but an idle worker
may scan the files of a slower one, and on three shared cores up to a quarter of jobs did. Its cluster now waits for each
block's worker, and the first job must read every block. A new test pauses a worker, and sees its files scanned. A test of
groups took a node's lowest process id for its leader, which fails once ids wrap around.

The test of a job that meets a deleted file before its first snapshot failed once under load. It deleted one file of three,
so another could be scanned and published first. All of the job's files are now replaced, and the assertions are the same.

The test of Tab failed if its process had run a test that leaves a table called `prices` on the shared cluster. It now
sees only its own two tables.

A test of a download read its file while that was the browser's empty placeholder. It now waits for the bytes.
