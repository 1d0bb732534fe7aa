# What an idle cluster's memory is made of

**Problem.** Three idle coordinators and two workers had grown from 5,060 MB of summed resident memory to about 6,000, past the
cap of two outside tests.

**Method.** Start a `LocalCluster` of that size from each release, wait 6 s, and add up `memory_full_info` over its processes. One run
each, with pandas installed.

| Code | Summed RSS, MB | Summed PSS, MB | A planner's RSS | A planner's executor's RSS |
| --- | --- | --- | --- | --- |
| `d0a1b31` | 5,055 | 1,112 | 130 | 136 |
| `a6e9d82` | 5,713 | 1,238 | 186 | 146 |
| `067acf40` | 5,826 | 1,347 | 189 | 148 |
| That, without pandas | 5,050 | 1,091 | 188 | 122 |

**Cause.** The first guess was more processes. It was wrong: every release has 35 Python processes here, most of them forks. The sum
counts a shared page once in each, so **a megabyte that nodes import costs 35**. Two things grew:

- Each planner now loads LLVM, to link the compiled loops for its executors. That is 52 MB in each of six, nearly all of one file.
- Imports grew by about 12 MB in every process.

**Choice.** No node uses pandas, but Arrow and DuckDB load it when it is installed, at 25 MB a process. `system.forgo_pandas` makes that
import fail. A node then also runs the same code whether or not pandas is there, and the tests cover the installation without it.

| Option | Verdict |
| --- | --- |
| Refuse the import of pandas | Chosen: 776 MB of the sum, and 256 MB of real memory. |
| One spare executor for each planner, not two | It would save about 730 MB of the sum, but a second call at once would wait for a fork and its tables. Not tried. |
| Load LLVM in the executors' parent | It only moves the 52 MB to another process. Not tried. |
| `madvise` away LLVM's pages after linking | The sum would fall by about 280 MB, and no memory would be freed. Rejected. |

**Test.** `test_no_process_of_a_node_loads_pandas_though_it_is_installed`, in `tests/cluster/test_local.py`.
