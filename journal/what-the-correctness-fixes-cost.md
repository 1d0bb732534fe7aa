# What the fixes after 0.4.0 cost a drill-down

`python benchmarks/fixed_cost.py FOLDER --jobs 100 --crowd 300`, on an idle machine of 32 cores, with b381b0fb and 1acadeb4 in turn. Each cell has three runs, in ms.

| | b381b0fb | 1acadeb4 |
| --- | --- | --- |
| Alone, median to ready | 36, 45, 41 | 43, 39, 40 |
| Crowd, median submit | 450, 510, 463 | 563, 568, 522 |
| Crowd, median to ready | 794, 895, 851 | 924, 924, 935 |
| Crowd, p95 to ready | 1,158, 1,207, 1,155 | 1,206, 1,236, 1,308 |
| Crowd, planners' CPU for a job | 21.8, 23.2, 22.5 | 24.2, 25.2, 25.1 |

A lone job shows no change. A crowd is ready about 9% later. The likely causes are the further parse and the checks of each plan. They were not timed apart.
