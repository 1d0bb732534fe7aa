# Attempts at the known stalls and limits

Each was run on a local cluster, with six cores of a machine whose load was near 100. So the times are upper figures. Two
runs led to fixes: [wide pivots](../../bugs/sql/wide-pivots-took-each-measure-for-each-value.md) and
[a join's many pairs](../../bugs/jobs/repeated-pairs-outgrew-a-task.md).

The *churn* below is two runs of 70 s on three workers and 2.4 million rows. Three clients asked for medians without a pause,
and checked each count. Every 7 s or so a worker was killed and restarted, or paused for 3 s, which made 20 faults.

| Known issue | What was run | What happened | Verdict |
| --- | --- | --- | --- |
| A worker vanished, with nothing in its log | The churn, with a look at each worker before each fault | None died by itself | Not reproduced, in a short run. A death now leaves its cause in the log. |
| A worker froze for good | The churn, without libfaketime | All 243 jobs were right, and the slowest took 5.7 s | Not reproduced. The seed that first showed it was not rerun. |
| Builds give way to jobs, so few end under faults | Tables added one after another, in the second churn | Ten were built, in 3 to 12 s each. One took 3.9 s on the idle pool. | Not reproduced with three clients |
| Submits stall during a repair, and a quantile's reduce takes 20 s | The churn | The slowest submit took 0.8 s | Not reproduced. They were seen on hundreds of machines, which this run does not stand for. |
| With all nodes on one core, `/health` goes unanswered | Every thread pinned to one core, and 24 clients for 20 s | 40 of 40 calls were answered, within 0.04 s. No job failed. The backlog took 16 s, and the next job 0.1 s. | Not reproduced with one coordinator. Three, and a slow one among them, were not tried. |
| A worker limited to 512 MB takes more | A join of 144 million pairs | Its processes together peaked at 615 MB | As documented: the limit is on one task |
| A window fails if one key has over 2 GB | `lag` by a key that is null in 2.5 GB of rows | It failed in 7.8 s, and named the key, both sizes and the remedy. With that key filtered out, it took 1.6 s. | The limit stays, though null ids can meet it. Only some windows could be split within a key. |
| A join outgrows the disks | `test_a_full_disk_fails_the_job_that_filled_it_and_no_other`, in `tests/exchange/test_cluster.py` | It passed, in 12 s | The limit stays |
| Very many ordered categories fail to compile | Joins of 1, 3 and 6 uploads with 95,000 each, all unread | They took 1.2, 2.4 and 6.8 s | No failure at 570,000. The cost still grows with their sum. |
| A record of over 9 MB is not restored into three coordinators | A backup with such a view | It was refused within 0.1 s, by name and with a remedy. One coordinator took it in 0.3 s. | The limit stays. Only 0.2.0 and earlier could write one. |
| A job's cost leaves some work out | A join that moves all its rows, twice, and once more with a worker killed | The cost stood for 1.51, 1.23 and 1.14 s at the workers' price. Their processes used 1.47, 1.12 and 1.09 s of CPU. | No shortfall shows at this size. A dead worker's last heartbeat is still lost, and fetches are still not metered. |
