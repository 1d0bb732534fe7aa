# A job's epoch chose its route

`_may_run_whole` and `GraphJobs` took an epoch above 1 for a resumed job. But coordinators take turns in the epochs, so most new jobs have one too. A join over one small table ran
whole on the first coordinator, and as fragments on the others, and only the first gave early answers from slices. Both answers were right. A test of names failed by chance, which showed it.

The front now tells the planner whether a job is adopted. The first try at that was taken back, because the fault harness had reached the exchange only by this accident: its tables
were within `lookup_mb`. Taking it back was a mistake, as the harness's test then still passed only by chance. The harness now sets the limit, and checks that fragments ran.

## A swept blob reached a client

With that first try, a client of a changing lake got `NotFound: there is no blob`, in two runs of two. Seven later runs did not show it to a client. But one coordinator logged the same
error as it woke from a pause, for work that had read a table's entry before the pause. The table had changed and its old blobs had been swept. Nothing pins a version until a job is recorded.

The logs of the first two runs are gone, so this cause is inferred for them. A guess that the rows' draft was lost did not hold up: a commit that lacks its draft raises `Unavailable`.

To pin a version for each call would cost a commit. A sweep always raises the fence first, so a call that misses a blob now looks at the fence, and starts again if it has moved.
`tests/durability/test_overtaking.py` gives the client's error without that.
