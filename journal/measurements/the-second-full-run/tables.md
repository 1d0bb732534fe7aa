# The second full run's tables

`benchmarks/scale/table.py` made these, from the builds, the quiet load and the five crowds. [The entry](../the-second-full-run.md) explains them.


## Phases

| phase | took, s | CPU, s | read, GB | limit by CPU | by bytes | times the limit | machines | 50% done | 90% done | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 36.8 | 704 | 640 | 3.5 | 18.4 | 2.00 | 496 | 20.3 | 26.3 | 34.3 |
| samples | 59.2 | 2819 | 640 | 14.2 | 18.4 | 3.2 | 496 | 37.7 | 55.7 | 59.2 |
| synopses | 304 | 18119 | 495 | 91.1 | 14.2 | 3.3 | 496 | 262 | 276 | 300 |
| choosing again | 421 | 39273 | 2121 | 198 | 60.9 | 2.13 | 496 | 344 | 406 | 414 |
| steady to exact | 83.3 | 998 | 184 | 5.0 | 5.3 | 15.8 | 496 | 77.6 | 77.6 | 82.1 |
| crowd1 to ready | 60.3 | 3194 | 268 | 16.1 | 7.7 | 3.8 | 496 | 56.4 | 56.9 | 59.4 |
| crowd1 to exact | 60.3 | 4105 | 487 | 20.7 | 14.0 | 2.92 | 496 | 56.4 | 56.9 | 59.4 |
| crowd2 to ready | 40.4 | 1127 | 351 | 5.7 | 10.1 | 4.0 | 496 | 19.5 | 33.0 | 39.5 |
| crowd2 to exact | 44.2 | 1936 | 685 | 9.7 | 19.7 | 2.24 | 496 | 32.0 | 37.0 | 42.0 |
| crowd3 to ready | 31.4 | 1501 | 217 | 7.5 | 6.2 | 4.2 | 496 | 15.3 | 20.4 | 30.8 |
| crowd3 to exact | 45.9 | 2505 | 514 | 12.6 | 14.8 | 3.1 | 496 | 32.3 | 35.3 | 44.8 |
| crowd4 to ready | 20.7 | 1159 | 231 | 5.8 | 6.6 | 3.1 | 496 | 11.0 | 12.0 | 16.0 |
| crowd4 to exact | 22.6 | 1674 | 348 | 8.4 | 10.0 | 2.25 | 496 | 16.0 | 18.5 | 21.5 |
| crowd5 to ready | 27.8 | 1425 | 206 | 7.2 | 5.9 | 3.9 | 496 | 18.0 | 20.0 | 22.5 |
| crowd5 to exact | 38.5 | 2406 | 457 | 12.1 | 13.1 | 2.94 | 496 | 29.5 | 32.5 | 38.5 |

## Percent of workers' time, until 90% were done

| phase | machines | computing | cpu throttle | read throttle | fetching | no task | other lanes | merges | rollups | aborted | core: tasks | core: messages | core: network, rest | core: disk | core: stolen | sent, MB/s | disk read, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | all (496) | 6.3 | 0.12 | 65.5 | 0.00 | 28.1 | 0.00 | 0.00 | 0.00 | 0.00 | 5.3 | 2.01 | 2.09 | 0.11 | 1.41 | 0.01 | 17.3 |
| add | fast (3) | 16.8 | 0.00 | 49.4 | 0.00 | 33.8 | 0.00 | 0.00 | 0.00 | 0.00 | 13.0 | 1.79 | 4.6 | 0.47 | 0.43 | 0.01 | 107 |
| add | standard (106) | 8.7 | 0.02 | 65.4 | 0.00 | 26.0 | 0.00 | 0.00 | 0.00 | 0.00 | 7.7 | 1.82 | 1.68 | 0.15 | 1.30 | 0.01 | 18.2 |
| add | slow (174) | 4.3 | 0.10 | 68.1 | 0.00 | 27.5 | 0.00 | 0.00 | 0.00 | 0.00 | 3.9 | 1.71 | 1.39 | 0.05 | 1.30 | 0.01 | 6.3 |
| add | cheap (148) | 2.70 | 0.26 | 70.6 | 0.00 | 26.4 | 0.00 | 0.00 | 0.00 | 0.00 | 2.41 | 1.69 | 1.40 | 0.03 | 1.04 | 0.00 | 2.40 |
| add | relays (65) | 15.1 | 0.01 | 48.2 | 0.00 | 36.7 | 0.00 | 0.00 | 0.00 | 0.00 | 11.2 | 3.9 | 6.1 | 0.36 | 2.75 | 0.02 | 75.1 |
| samples | all (496) | 11.3 | 1.61 | 23.6 | 0.00 | 63.5 | 0.00 | 0.00 | 0.00 | 0.00 | 10.1 | 5.7 | 3.3 | 0.05 | 1.86 | 0.15 | 2.18 |
| samples | fast (3) | 29.4 | 0.00 | 6.2 | 0.00 | 64.4 | 0.00 | 0.00 | 0.00 | 0.00 | 26.2 | 11.5 | 5.7 | 0.30 | 2.60 | 0.38 | 20.9 |
| samples | standard (107) | 16.1 | 0.71 | 19.9 | 0.00 | 63.3 | 0.00 | 0.00 | 0.00 | 0.00 | 14.9 | 6.8 | 3.3 | 0.06 | 1.85 | 0.21 | 2.56 |
| samples | slow (174) | 7.7 | 1.36 | 26.9 | 0.00 | 64.1 | 0.00 | 0.00 | 0.00 | 0.00 | 7.2 | 4.1 | 2.41 | 0.01 | 1.45 | 0.11 | 0.46 |
| samples | cheap (148) | 4.3 | 3.2 | 30.2 | 0.00 | 62.3 | 0.00 | 0.00 | 0.00 | 0.00 | 3.9 | 3.2 | 2.10 | 0.02 | 1.32 | 0.06 | 0.37 |
| samples | relays (64) | 28.4 | 0.19 | 6.7 | 0.00 | 64.7 | 0.00 | 0.00 | 0.00 | 0.00 | 23.5 | 13.5 | 8.2 | 0.18 | 4.2 | 0.34 | 9.6 |
| synopses | all (496) | 30.4 | 19.4 | 0.00 | 0.00 | 50.2 | 0.00 | 0.00 | 0.00 | 0.00 | 13.1 | 16.0 | 18.2 | 0.14 | 8.5 | 20.0 | 12.4 |
| synopses | fast (3) | 55.6 | 0.00 | 0.00 | 0.00 | 44.4 | 0.00 | 0.00 | 0.00 | 0.00 | 16.8 | 24.1 | 29.5 | 0.15 | 14.2 | 28.7 | 26.2 |
| synopses | standard (107) | 46.0 | 1.51 | 0.00 | 0.00 | 52.5 | 0.00 | 0.00 | 0.00 | 0.00 | 18.1 | 20.0 | 23.2 | 0.15 | 11.3 | 25.9 | 20.6 |
| synopses | slow (174) | 23.9 | 20.5 | 0.00 | 0.00 | 55.5 | 0.00 | 0.00 | 0.00 | 0.00 | 12.8 | 14.3 | 16.2 | 0.16 | 7.2 | 19.7 | 11.4 |
| synopses | cheap (148) | 13.2 | 39.8 | 0.00 | 0.00 | 47.0 | 0.00 | 0.00 | 0.00 | 0.00 | 7.9 | 10.9 | 11.8 | 0.13 | 5.2 | 13.2 | 2.98 |
| synopses | relays (64) | 60.5 | 0.29 | 0.00 | 0.00 | 39.2 | 0.00 | 0.00 | 0.00 | 0.00 | 17.2 | 24.9 | 29.7 | 0.12 | 15.0 | 25.9 | 22.9 |
| choosing again | all (496) | 30.0 | 27.0 | 1.09 | 0.00 | 42.0 | 0.00 | 0.00 | 0.00 | 0.00 | 19.4 | 9.1 | 12.3 | 0.33 | 5.6 | 7.2 | 17.3 |
| choosing again | fast (3) | 54.5 | 0.00 | 0.02 | 0.00 | 45.4 | 0.00 | 0.00 | 0.00 | 0.00 | 35.2 | 13.6 | 17.0 | 0.71 | 6.6 | 9.7 | 40.1 |
| choosing again | standard (107) | 46.9 | 9.8 | 0.43 | 0.00 | 42.9 | 0.00 | 0.00 | 0.00 | 0.00 | 29.8 | 11.8 | 15.3 | 0.54 | 6.8 | 8.9 | 30.5 |
| choosing again | slow (174) | 24.5 | 31.1 | 1.29 | 0.00 | 43.1 | 0.00 | 0.00 | 0.00 | 0.00 | 16.7 | 7.7 | 11.0 | 0.27 | 4.9 | 7.4 | 14.2 |
| choosing again | cheap (148) | 12.4 | 45.9 | 1.79 | 0.00 | 39.9 | 0.00 | 0.00 | 0.00 | 0.00 | 9.0 | 5.9 | 8.8 | 0.12 | 4.0 | 5.2 | 4.5 |
| choosing again | relays (64) | 56.0 | 2.06 | 0.14 | 0.00 | 41.8 | 0.00 | 0.00 | 0.00 | 0.00 | 32.3 | 15.4 | 18.7 | 0.62 | 8.7 | 8.4 | 32.1 |
| steady to exact | all (496) | 4.1 | 1.58 | 4.9 | 0.72 | 88.7 | 0.29 | 0.31 | 0.12 | 0.11 | 2.64 | 3.6 | 7.2 | 0.16 | 3.5 | 0.27 | 13.8 |
| steady to exact | fast (3) | 11.4 | 0.00 | 0.69 | 4.0 | 84.0 | 0.01 | 1.14 | 1.56 | 0.05 | 7.1 | 5.4 | 9.4 | 0.40 | 1.08 | 0.57 | 47.3 |
| steady to exact | standard (107) | 5.6 | 0.48 | 3.3 | 1.35 | 89.3 | 0.04 | 0.48 | 0.29 | 0.08 | 3.7 | 4.0 | 7.8 | 0.27 | 3.6 | 0.37 | 20.6 |
| steady to exact | slow (174) | 2.67 | 1.50 | 5.2 | 0.14 | 90.5 | 0.15 | 0.14 | 0.02 | 0.08 | 1.85 | 2.80 | 6.4 | 0.11 | 3.7 | 0.23 | 10.1 |
| steady to exact | cheap (148) | 1.76 | 3.1 | 7.3 | 0.00 | 87.8 | 0.53 | 0.02 | 0.00 | 0.03 | 1.29 | 2.42 | 5.7 | 0.06 | 3.2 | 0.15 | 3.7 |
| steady to exact | relays (64) | 10.5 | 0.11 | 1.16 | 2.71 | 85.6 | 0.52 | 1.13 | 0.32 | 0.42 | 5.8 | 7.5 | 11.4 | 0.35 | 3.8 | 0.46 | 34.2 |
| crowd1 to ready | all (496) | 24.2 | 14.5 | 17.5 | 6.2 | 37.5 | 15.5 | 7.5 | 0.76 | 0.52 | 14.4 | 8.6 | 11.8 | 0.18 | 5.0 | 2.86 | 28.6 |
| crowd1 to ready | fast (3) | 57.8 | 0.00 | 1.53 | 10.3 | 30.4 | 15.4 | 12.2 | 2.09 | 1.52 | 28.7 | 13.6 | 22.0 | 0.50 | 6.6 | 4.5 | 135 |
| crowd1 to ready | standard (107) | 43.9 | 3.4 | 10.5 | 7.3 | 35.0 | 15.3 | 9.2 | 1.42 | 0.37 | 25.0 | 11.0 | 16.6 | 0.36 | 5.8 | 4.3 | 72.8 |
| crowd1 to ready | slow (174) | 19.0 | 16.4 | 22.0 | 5.0 | 37.6 | 16.2 | 6.6 | 0.59 | 0.12 | 12.9 | 7.3 | 9.8 | 0.16 | 4.4 | 2.76 | 14.3 |
| crowd1 to ready | cheap (148) | 9.4 | 26.8 | 24.6 | 4.2 | 35.0 | 18.8 | 5.7 | 0.27 | 1.01 | 7.2 | 5.3 | 7.5 | 0.06 | 4.2 | 1.49 | 3.9 |
| crowd1 to ready | relays (64) | 38.3 | 0.34 | 1.67 | 11.9 | 47.8 | 6.0 | 10.9 | 1.23 | 0.69 | 16.8 | 16.0 | 18.3 | 0.21 | 7.1 | 3.8 | 45.8 |
| crowd1 to exact | all (496) | 24.2 | 14.5 | 17.5 | 6.2 | 37.5 | 0.00 | 7.5 | 0.76 | 0.52 | 14.4 | 8.6 | 11.8 | 0.18 | 5.0 | 2.86 | 28.6 |
| crowd1 to exact | fast (3) | 57.8 | 0.00 | 1.53 | 10.3 | 30.4 | 0.01 | 12.2 | 2.09 | 1.52 | 28.7 | 13.6 | 22.0 | 0.50 | 6.6 | 4.5 | 135 |
| crowd1 to exact | standard (107) | 43.9 | 3.4 | 10.5 | 7.3 | 35.0 | 0.00 | 9.2 | 1.42 | 0.37 | 25.0 | 11.0 | 16.6 | 0.36 | 5.8 | 4.3 | 72.8 |
| crowd1 to exact | slow (174) | 19.0 | 16.4 | 22.0 | 5.0 | 37.6 | 0.00 | 6.6 | 0.59 | 0.12 | 12.9 | 7.3 | 9.8 | 0.16 | 4.4 | 2.76 | 14.3 |
| crowd1 to exact | cheap (148) | 9.4 | 26.8 | 24.6 | 4.2 | 35.0 | 0.00 | 5.7 | 0.27 | 1.01 | 7.2 | 5.3 | 7.5 | 0.06 | 4.2 | 1.49 | 3.9 |
| crowd1 to exact | relays (64) | 38.3 | 0.34 | 1.67 | 11.9 | 47.8 | 0.00 | 10.9 | 1.23 | 0.69 | 16.8 | 16.0 | 18.3 | 0.21 | 7.1 | 3.8 | 45.8 |
| crowd2 to ready | all (496) | 18.6 | 4.5 | 58.2 | 1.22 | 17.5 | 36.1 | 2.04 | 1.39 | 0.78 | 11.7 | 6.9 | 9.9 | 0.16 | 4.7 | 1.15 | 18.3 |
| crowd2 to ready | fast (3) | 47.0 | 0.00 | 14.0 | 3.2 | 35.8 | 19.9 | 6.6 | 2.93 | 0.69 | 23.1 | 10.7 | 18.4 | 0.48 | 4.1 | 2.24 | 112 |
| crowd2 to ready | standard (107) | 31.1 | 1.01 | 43.0 | 0.32 | 24.6 | 31.8 | 2.36 | 2.62 | 0.40 | 19.1 | 8.1 | 12.6 | 0.39 | 5.6 | 1.48 | 47.1 |
| crowd2 to ready | slow (174) | 14.4 | 4.9 | 71.8 | 0.02 | 8.9 | 41.6 | 0.61 | 1.23 | 0.55 | 10.8 | 4.9 | 8.0 | 0.11 | 3.7 | 0.88 | 8.1 |
| crowd2 to ready | cheap (148) | 8.0 | 8.6 | 74.8 | 0.01 | 8.5 | 43.4 | 0.62 | 0.50 | 1.43 | 6.1 | 4.1 | 7.0 | 0.04 | 4.3 | 0.60 | 1.63 |
| crowd2 to ready | relays (64) | 32.0 | 0.12 | 10.3 | 8.7 | 48.8 | 12.6 | 8.5 | 1.73 | 0.52 | 14.0 | 16.2 | 16.5 | 0.23 | 6.8 | 2.53 | 32.2 |
| crowd2 to exact | all (496) | 16.7 | 4.0 | 54.0 | 1.17 | 24.2 | 0.00 | 1.87 | 1.24 | 1.06 | 10.5 | 6.5 | 9.7 | 0.15 | 4.7 | 1.07 | 16.7 |
| crowd2 to exact | fast (3) | 42.1 | 0.00 | 12.7 | 3.0 | 42.2 | 0.00 | 6.0 | 2.62 | 0.62 | 20.8 | 9.9 | 17.4 | 0.46 | 3.7 | 2.03 | 100 |
| crowd2 to exact | standard (107) | 27.8 | 0.92 | 38.6 | 0.39 | 32.2 | 0.00 | 2.16 | 2.33 | 0.36 | 17.1 | 7.6 | 12.2 | 0.36 | 5.6 | 1.37 | 42.9 |
| crowd2 to exact | slow (174) | 12.9 | 4.3 | 65.7 | 0.02 | 17.0 | 0.00 | 0.55 | 1.10 | 0.71 | 9.7 | 4.7 | 8.0 | 0.10 | 3.7 | 0.83 | 7.2 |
| crowd2 to exact | cheap (148) | 7.2 | 7.7 | 71.4 | 0.01 | 13.7 | 0.00 | 0.55 | 0.45 | 2.23 | 5.5 | 3.9 | 7.0 | 0.04 | 4.4 | 0.57 | 1.46 |
| crowd2 to exact | relays (64) | 28.9 | 0.11 | 9.4 | 8.2 | 53.4 | 0.00 | 7.8 | 1.55 | 0.47 | 12.7 | 15.2 | 16.1 | 0.22 | 6.6 | 2.30 | 30.0 |
| crowd3 to ready | all (496) | 38.6 | 12.8 | 42.1 | 0.46 | 6.1 | 35.4 | 2.64 | 1.95 | 1.02 | 21.4 | 10.0 | 13.5 | 0.19 | 5.0 | 1.10 | 38.4 |
| crowd3 to ready | fast (3) | 91.4 | 0.00 | 6.5 | 0.89 | 1.23 | 23.5 | 4.7 | 3.0 | 1.66 | 41.7 | 12.8 | 32.9 | 0.77 | 5.6 | 2.29 | 260 |
| crowd3 to ready | standard (107) | 74.7 | 2.41 | 21.4 | 0.06 | 1.47 | 31.1 | 5.5 | 3.8 | 1.47 | 36.2 | 14.8 | 23.8 | 0.43 | 6.3 | 1.74 | 101 |
| crowd3 to ready | slow (174) | 26.9 | 12.2 | 57.5 | 0.00 | 3.4 | 40.9 | 2.03 | 1.76 | 0.84 | 18.9 | 7.9 | 9.0 | 0.10 | 4.4 | 0.98 | 6.9 |
| crowd3 to ready | cheap (148) | 14.3 | 26.8 | 54.4 | 0.01 | 4.5 | 40.1 | 0.79 | 1.00 | 0.62 | 10.6 | 5.2 | 7.1 | 0.03 | 4.0 | 0.47 | 1.74 |
| crowd3 to ready | relays (64) | 63.6 | 0.21 | 7.8 | 3.4 | 25.0 | 17.4 | 3.7 | 1.57 | 1.63 | 26.9 | 19.1 | 22.0 | 0.34 | 6.6 | 1.74 | 92.8 |
| crowd3 to exact | all (496) | 24.4 | 9.1 | 34.5 | 1.90 | 30.1 | 0.00 | 2.33 | 1.12 | 0.66 | 14.1 | 8.2 | 11.3 | 0.15 | 4.6 | 1.17 | 24.4 |
| crowd3 to exact | fast (3) | 58.6 | 0.00 | 5.3 | 9.0 | 27.0 | 0.01 | 6.5 | 1.74 | 0.96 | 28.8 | 13.3 | 23.8 | 0.56 | 5.0 | 2.37 | 160 |
| crowd3 to exact | standard (107) | 47.2 | 1.79 | 20.6 | 2.54 | 27.9 | 0.00 | 4.1 | 2.16 | 1.17 | 24.9 | 11.7 | 17.5 | 0.33 | 5.6 | 1.82 | 66.2 |
| crowd3 to exact | slow (174) | 16.9 | 9.0 | 45.1 | 1.32 | 27.7 | 0.00 | 1.99 | 1.01 | 0.49 | 12.0 | 6.6 | 8.6 | 0.09 | 4.4 | 1.03 | 4.0 |
| crowd3 to exact | cheap (148) | 9.0 | 18.5 | 45.6 | 0.01 | 26.9 | 0.00 | 0.50 | 0.58 | 0.36 | 6.8 | 4.4 | 6.8 | 0.04 | 3.8 | 0.59 | 1.01 |
| crowd3 to exact | relays (64) | 40.5 | 0.27 | 4.6 | 6.5 | 48.2 | 0.00 | 4.3 | 0.90 | 0.98 | 17.9 | 15.6 | 18.5 | 0.26 | 5.7 | 1.75 | 57.4 |
| crowd4 to ready | all (496) | 39.0 | 11.7 | 43.7 | 0.06 | 5.6 | 9.9 | 1.55 | 4.7 | 0.81 | 22.3 | 9.4 | 12.5 | 0.32 | 4.6 | 0.76 | 61.5 |
| crowd4 to ready | fast (3) | 93.6 | 0.00 | 4.9 | 0.01 | 1.51 | 4.3 | 3.2 | 6.1 | 1.29 | 46.5 | 11.8 | 29.9 | 1.17 | 5.0 | 0.69 | 316 |
| crowd4 to ready | standard (107) | 67.1 | 2.06 | 28.0 | 0.02 | 2.79 | 11.4 | 2.57 | 7.2 | 0.93 | 37.5 | 11.5 | 19.8 | 0.71 | 4.3 | 0.94 | 150 |
| crowd4 to ready | slow (174) | 27.1 | 13.6 | 54.6 | 0.01 | 4.7 | 9.8 | 0.78 | 5.0 | 0.72 | 18.8 | 7.0 | 8.8 | 0.19 | 4.9 | 0.67 | 22.2 |
| crowd4 to ready | cheap (148) | 13.2 | 21.6 | 58.9 | 0.01 | 6.2 | 8.6 | 0.45 | 2.35 | 0.33 | 9.7 | 5.4 | 6.5 | 0.05 | 3.2 | 0.35 | 4.3 |
| crowd4 to ready | relays (64) | 81.8 | 0.10 | 6.4 | 0.36 | 11.3 | 11.4 | 4.4 | 4.9 | 1.93 | 34.5 | 21.3 | 23.7 | 0.61 | 7.5 | 1.65 | 141 |
| crowd4 to exact | all (496) | 30.2 | 8.5 | 41.2 | 2.04 | 18.1 | 0.00 | 1.63 | 3.0 | 0.58 | 18.0 | 8.8 | 11.0 | 0.25 | 4.5 | 0.80 | 41.3 |
| crowd4 to exact | fast (3) | 72.8 | 0.00 | 3.3 | 11.9 | 12.0 | 0.00 | 4.7 | 3.9 | 1.06 | 37.5 | 12.5 | 24.8 | 0.85 | 4.3 | 1.02 | 215 |
| crowd4 to exact | standard (107) | 52.9 | 1.53 | 24.8 | 4.6 | 16.2 | 0.00 | 3.5 | 4.7 | 0.75 | 30.2 | 11.7 | 16.6 | 0.53 | 4.8 | 1.15 | 102 |
| crowd4 to exact | slow (174) | 21.8 | 9.2 | 51.4 | 0.02 | 17.5 | 0.00 | 0.63 | 3.2 | 0.50 | 15.8 | 6.3 | 8.1 | 0.16 | 4.9 | 0.64 | 14.5 |
| crowd4 to exact | cheap (148) | 11.4 | 16.4 | 57.7 | 0.00 | 14.4 | 0.00 | 0.30 | 1.53 | 0.22 | 8.7 | 5.0 | 6.2 | 0.05 | 3.1 | 0.35 | 2.79 |
| crowd4 to exact | relays (64) | 56.3 | 0.08 | 4.6 | 7.5 | 31.5 | 0.00 | 4.1 | 3.2 | 1.32 | 24.2 | 19.0 | 20.1 | 0.45 | 6.3 | 1.66 | 93.8 |
| crowd5 to ready | all (496) | 35.8 | 13.6 | 43.9 | 1.44 | 5.3 | 34.5 | 4.2 | 5.6 | 0.70 | 20.9 | 11.1 | 12.7 | 0.16 | 4.7 | 2.19 | 26.5 |
| crowd5 to ready | fast (3) | 90.5 | 0.00 | 3.8 | 4.6 | 1.09 | 24.8 | 10.2 | 8.0 | 3.6 | 40.2 | 17.8 | 28.3 | 0.63 | 7.2 | 4.0 | 171 |
| crowd5 to ready | standard (107) | 66.1 | 2.53 | 29.8 | 0.43 | 1.17 | 38.3 | 6.6 | 6.9 | 0.70 | 35.2 | 15.9 | 19.5 | 0.39 | 5.9 | 3.3 | 69.3 |
| crowd5 to ready | slow (174) | 26.5 | 16.1 | 55.3 | 0.07 | 2.09 | 38.5 | 3.8 | 6.6 | 0.50 | 18.7 | 9.0 | 10.1 | 0.08 | 4.2 | 1.91 | 5.0 |
| crowd5 to ready | cheap (148) | 13.2 | 24.6 | 57.7 | 0.01 | 4.5 | 34.3 | 1.60 | 2.98 | 0.72 | 10.0 | 5.7 | 7.1 | 0.03 | 3.2 | 1.00 | 1.34 |
| crowd5 to ready | relays (64) | 60.6 | 0.23 | 6.2 | 10.0 | 22.9 | 18.3 | 6.5 | 7.0 | 1.04 | 27.0 | 20.9 | 20.4 | 0.26 | 7.4 | 3.8 | 64.4 |
| crowd5 to exact | all (496) | 24.8 | 10.8 | 31.0 | 7.4 | 26.0 | 0.00 | 3.9 | 3.5 | 0.45 | 14.8 | 9.9 | 11.4 | 0.14 | 4.5 | 1.99 | 16.9 |
| crowd5 to exact | fast (3) | 64.8 | 0.00 | 2.77 | 15.0 | 17.5 | 0.01 | 9.2 | 4.9 | 2.23 | 29.5 | 17.0 | 23.2 | 0.44 | 6.5 | 3.8 | 111 |
| crowd5 to exact | standard (107) | 44.3 | 1.96 | 20.0 | 11.0 | 22.8 | 0.00 | 5.7 | 4.3 | 0.47 | 24.4 | 13.5 | 16.2 | 0.30 | 5.2 | 2.96 | 44.2 |
| crowd5 to exact | slow (174) | 19.4 | 12.2 | 38.9 | 7.1 | 22.5 | 0.00 | 4.4 | 4.1 | 0.32 | 13.8 | 8.5 | 9.8 | 0.08 | 4.4 | 1.85 | 3.1 |
| crowd5 to exact | cheap (148) | 9.8 | 20.5 | 42.1 | 0.10 | 27.4 | 0.00 | 1.22 | 1.84 | 0.46 | 7.6 | 5.2 | 6.8 | 0.04 | 2.97 | 0.98 | 0.83 |
| crowd5 to exact | relays (64) | 39.5 | 0.22 | 3.9 | 18.7 | 37.8 | 0.00 | 6.0 | 4.3 | 0.66 | 17.9 | 18.0 | 18.1 | 0.22 | 6.7 | 3.0 | 41.6 |

## Why the last were last

| phase | the last tenth | relays | time × | bytes × | CPU × | computing a byte × | busy, % of its time | all busy, p50 | all busy, max | the last | lost meanwhile |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 32 cheap, 14 slow, 3 standard | 0 | 1.28 | 1.27 | 1.25 | 0.93 | 92.1 | 18.9 | 31.2 | 416 (cheap), busy 31.2 s | 0 |
| samples | 23 fast, 23 standard, 3 slow | 25 | 1.00 | 0.97 | 1.00 | 1.08 | 34.5 | 20.2 | 32.0 | 249 (slow), busy 21.0 s | 0 |
| synopses | 31 fast, 14 cheap, 3 slow, 1 standard | 29 | 1.19 | 0.96 | 1.12 | 1.13 | 66.1 | 133 | 266 | 179 (cheap), busy 226.3 s | 0 |
| choosing again | 44 standard, 2 fast, 2 cheap, 1 slow | 8 | 1.01 | 0.89 | 1.01 | 1.13 | 58.0 | 235 | 336 | 6 (standard), busy 230.3 s | 0 |
| steady to exact | 17 fast, 14 cheap, 12 slow, 6 standard | 16 | 1.02 | 0.97 | 1.04 | 1.06 | 10.6 | 7.6 | 14.6 | 400 (fast), busy 9.0 s | 0 |
| crowd1 to ready | 22 standard, 16 fast, 7 slow, 4 cheap | 19 | 1.04 | 0.96 | 1.04 | 1.08 | 40.7 | 23.1 | 34.6 | 411 (standard), busy 34.6 s | 0 |
| crowd1 to exact | 20 standard, 19 fast, 5 slow, 5 cheap | 24 | 1.03 | 0.96 | 1.04 | 1.11 | 50.1 | 32.3 | 46.9 | 411 (standard), busy 46.9 s | 0 |
| crowd2 to ready | 20 standard, 11 fast, 10 cheap, 8 slow | 17 | 1.01 | 1.05 | 0.96 | 0.95 | 41.7 | 15.4 | 19.7 | 308 (cheap), busy 19.5 s | 0 |
| crowd2 to exact | 33 cheap, 7 fast, 6 slow, 3 standard | 8 | 1.15 | 1.17 | 1.04 | 0.87 | 98.8 | 28.7 | 42.0 | 103 (cheap), busy 42.0 s | 0 |
| crowd3 to ready | 34 standard, 9 slow, 6 fast | 6 | 1.18 | 1.02 | 1.22 | 1.10 | 62.8 | 11.5 | 20.6 | 481 (standard), busy 18.2 s | 0 |
| crowd3 to exact | 22 slow, 21 fast, 6 standard | 20 | 0.99 | 0.99 | 1.03 | 1.03 | 59.2 | 24.7 | 33.1 | 410 (fast), busy 22.6 s | 0 |
| crowd4 to ready | 31 standard, 11 slow, 5 fast, 2 cheap | 4 | 1.06 | 1.03 | 1.07 | 1.01 | 81.0 | 10.2 | 12.4 | 231 (standard), busy 10.7 s | 0 |
| crowd4 to exact | 28 standard, 16 fast, 5 cheap | 16 | 1.05 | 1.06 | 1.04 | 0.96 | 77.1 | 15.1 | 18.3 | 160 (fast), busy 11.5 s | 0 |
| crowd5 to ready | 19 slow, 18 standard, 10 cheap, 2 fast | 4 | 0.96 | 0.95 | 1.00 | 1.07 | 56.5 | 11.9 | 16.3 | 113 (cheap), busy 11.7 s | 0 |
| crowd5 to exact | 28 fast, 16 slow, 5 standard | 32 | 0.97 | 0.96 | 0.99 | 1.04 | 46.5 | 22.3 | 30.2 | 110 (fast), busy 14.5 s | 0 |

## Coordinators and the client: percent of a core, mean/peak

| phase | host | machine | etcd | front | gateway | planner | planner executors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| add | node0 | 5/7 | 8/10 | 7/9 | 0/1 0/1 0/1 | 1/2 1/3 1/2 2/3 | 0/0 0/1 0/0 0/1 |
| add | node1 | 6/9 | 7/10 | 7/10 | 0/1 0/1 0/1 | 1/2 1/3 1/2 1/3 | 0/0 0/1 0/0 0/1 |
| add | node2 | 10/16 | 9/13 | 21/61 | 0/1 0/1 0/2 | 2/5 2/2 2/3 2/4 | 0/0 0/1 0/1 0/0 |
| add | client | 1/3 |  | 0/1 |  |  |  |
| samples | node0 | 11/57 | 9/13 | 36/107 | 0/1 0/1 0/1 | 3/75 3/83 3/73 3/84 | 0/13 0/12 0/12 0/10 |
| samples | node1 | 10/56 | 11/15 | 10/41 | 0/2 0/1 0/1 | 4/86 4/75 4/89 4/90 | 1/17 0/9 0/14 0/13 |
| samples | node2 | 8/47 | 10/13 | 10/42 | 0/1 0/1 0/1 | 3/68 3/67 3/65 3/65 | 0/10 0/13 1/8 0/11 |
| samples | client | 0/1 |  | 1/2 |  |  |  |
| synopses | node0 | 16/42 | 10/22 | 52/113 | 0/2 0/1 0/2 | 5/41 4/41 4/37 5/40 | 1/20 1/19 1/19 1/18 |
| synopses | node1 | 12/42 | 10/20 | 16/68 | 0/2 0/2 0/1 | 5/39 5/40 5/40 5/36 | 1/20 1/20 1/19 1/19 |
| synopses | node2 | 10/37 | 9/19 | 15/72 | 0/2 0/2 0/1 | 5/36 5/38 5/39 5/38 | 1/17 1/18 1/19 1/18 |
| synopses | client | 0/3 |  | 0/2 |  |  |  |
| choosing again | node0 | 11/58 | 12/28 | 30/99 | 0/2 0/2 0/3 | 2/65 2/62 2/62 2/67 | 0/30 0/29 0/26 0/23 |
| choosing again | node1 | 9/49 | 9/18 | 14/65 | 0/2 0/2 0/2 | 2/61 2/63 2/63 2/60 | 0/31 0/22 0/19 0/25 |
| choosing again | node2 | 14/54 | 10/21 | 47/114 | 0/1 0/2 0/2 | 2/58 2/61 2/61 2/61 | 0/21 0/22 0/27 0/23 |
| choosing again | client | 0/7 |  | 0/52 |  |  |  |
| steady to exact | node0 | 9/60 | 10/17 | 16/109 | 0/3 1/3 0/3 | 3/53 2/50 5/50 2/47 | 1/30 1/31 2/38 0/33 |
| steady to exact | node1 | 8/52 | 9/15 | 10/62 | 1/3 0/2 0/2 | 4/57 2/60 2/55 3/53 | 2/27 1/32 0/31 1/17 |
| steady to exact | node2 | 8/49 | 9/14 | 10/47 | 0/3 0/4 0/3 | 2/55 3/54 4/55 2/49 | 0/17 1/28 2/27 1/30 |
| steady to exact | client | 1/4 |  | 0/9 |  |  |  |
| crowd1 to ready | node0 | 16/71 | 16/43 | 21/92 | 2/30 2/32 2/29 | 7/57 11/78 9/55 7/51 | 3/63 5/66 5/58 4/54 |
| crowd1 to ready | node1 | 17/82 | 14/36 | 16/66 | 2/31 1/28 2/32 | 9/62 13/68 8/59 10/64 | 4/73 6/100 4/91 3/73 |
| crowd1 to ready | node2 | 12/91 | 12/32 | 14/77 | 1/30 1/28 1/30 | 7/68 7/66 7/70 6/68 | 4/96 3/75 3/74 3/76 |
| crowd1 to ready | client | 3/54 |  | 1/47 |  |  |  |
| crowd1 to exact | node0 | 16/71 | 16/43 | 21/92 | 2/30 2/32 2/29 | 7/57 11/78 9/55 7/51 | 3/63 5/66 5/58 4/54 |
| crowd1 to exact | node1 | 17/82 | 14/36 | 16/66 | 2/31 1/28 2/32 | 9/62 13/68 8/59 10/64 | 4/73 6/100 4/91 3/73 |
| crowd1 to exact | node2 | 12/91 | 12/32 | 14/77 | 1/30 1/28 1/30 | 7/68 7/66 7/70 6/68 | 4/96 3/75 3/74 3/76 |
| crowd1 to exact | client | 3/54 |  | 1/47 |  |  |  |
| crowd2 to ready | node0 | 17/84 | 17/33 | 20/69 | 2/28 2/28 2/31 | 11/62 11/68 8/63 9/52 | 6/71 5/72 4/72 5/53 |
| crowd2 to ready | node1 | 17/77 | 16/41 | 16/58 | 2/35 2/29 2/25 | 11/60 9/61 9/61 12/61 | 4/52 4/67 4/65 6/61 |
| crowd2 to ready | node2 | 17/79 | 16/35 | 17/57 | 2/30 2/29 2/34 | 8/64 11/62 7/59 11/72 | 4/74 5/63 4/58 5/74 |
| crowd2 to ready | client | 4/54 |  | 0/1 |  |  |  |
| crowd2 to exact | node0 | 15/84 | 16/33 | 19/69 | 2/28 2/28 2/31 | 10/62 10/68 7/63 8/52 | 5/71 4/72 4/72 4/53 |
| crowd2 to exact | node1 | 16/77 | 15/41 | 15/58 | 2/35 2/29 2/25 | 10/60 8/61 8/61 11/61 | 4/52 3/67 4/65 5/61 |
| crowd2 to exact | node2 | 16/79 | 16/35 | 16/57 | 2/30 2/29 2/34 | 7/64 10/62 7/59 10/72 | 4/74 5/63 3/58 4/74 |
| crowd2 to exact | client | 4/54 |  | 0/1 |  |  |  |
| crowd3 to ready | node0 | 26/78 | 22/41 | 28/75 | 3/28 4/35 3/26 | 15/69 20/63 17/63 21/66 | 8/64 8/60 7/65 8/56 |
| crowd3 to ready | node1 | 22/82 | 18/35 | 22/60 | 3/26 3/25 3/25 | 10/55 18/74 14/69 17/54 | 5/71 7/66 6/60 8/65 |
| crowd3 to ready | node2 | 26/85 | 20/35 | 25/66 | 2/23 3/31 4/40 | 16/77 17/78 15/65 19/65 | 10/67 8/63 8/72 8/76 |
| crowd3 to ready | client | 7/47 |  | 0/1 |  |  |  |
| crowd3 to exact | node0 | 18/78 | 18/41 | 21/75 | 2/28 2/35 2/26 | 10/69 13/63 11/63 14/66 | 5/64 5/60 4/65 5/56 |
| crowd3 to exact | node1 | 16/82 | 15/35 | 16/60 | 2/26 2/25 2/25 | 7/55 13/74 9/69 12/54 | 3/71 4/66 4/60 5/65 |
| crowd3 to exact | node2 | 19/85 | 16/35 | 19/66 | 1/23 2/31 3/40 | 10/77 11/78 10/65 12/65 | 6/67 5/63 5/72 4/76 |
| crowd3 to exact | client | 6/47 |  | 3/80 |  |  |  |
| crowd4 to ready | node0 | 31/83 | 23/38 | 31/62 | 5/34 4/33 4/33 | 18/65 25/81 18/75 23/77 | 9/74 12/63 10/68 14/63 |
| crowd4 to ready | node1 | 35/86 | 24/35 | 30/58 | 5/36 5/33 5/33 | 23/58 28/67 23/66 27/65 | 13/71 14/71 13/71 13/63 |
| crowd4 to ready | node2 | 32/82 | 21/37 | 27/63 | 4/26 4/32 4/26 | 19/58 27/70 24/62 23/71 | 10/65 12/50 11/68 11/63 |
| crowd4 to ready | client | 8/57 |  | 0/1 |  |  |  |
| crowd4 to exact | node0 | 27/83 | 21/38 | 33/72 | 4/34 3/33 3/33 | 13/65 21/81 14/75 17/77 | 6/74 10/63 7/68 10/63 |
| crowd4 to exact | node1 | 29/86 | 22/35 | 33/64 | 4/36 4/33 4/33 | 18/58 20/67 18/66 20/65 | 9/71 9/71 9/71 9/63 |
| crowd4 to exact | node2 | 27/82 | 19/37 | 29/68 | 3/26 3/32 3/26 | 15/58 19/70 17/62 16/71 | 7/65 8/50 8/68 7/63 |
| crowd4 to exact | client | 6/57 |  | 0/5 |  |  |  |
| crowd5 to ready | node0 | 28/79 | 23/48 | 45/118 | 4/34 4/33 2/27 | 14/65 16/70 16/58 14/63 | 8/62 9/50 9/54 8/55 |
| crowd5 to ready | node1 | 30/63 | 23/40 | 41/97 | 4/28 4/31 3/31 | 19/52 17/52 17/53 12/54 | 8/52 8/62 12/54 6/45 |
| crowd5 to ready | node2 | 26/80 | 19/37 | 38/105 | 3/23 4/41 2/23 | 19/68 14/68 15/67 15/58 | 8/65 5/61 8/59 8/66 |
| crowd5 to ready | client | 6/54 |  | 0/1 |  |  |  |
| crowd5 to exact | node0 | 25/79 | 23/58 | 49/119 | 3/34 5/35 2/27 | 10/65 11/70 12/58 10/63 | 5/62 6/50 6/54 5/55 |
| crowd5 to exact | node1 | 26/63 | 21/47 | 44/117 | 2/28 4/31 3/31 | 12/52 12/52 12/53 8/54 | 5/52 5/62 8/54 4/45 |
| crowd5 to exact | node2 | 24/80 | 20/48 | 43/113 | 3/23 4/41 3/23 | 14/68 9/68 13/67 10/58 | 5/65 3/61 5/59 5/66 |
| crowd5 to exact | client | 10/54 |  | 6/99 |  |  |  |

## Requests

| load | path | jobs | ready p50 | ready p95 | ready p99 | ready p100 | exact p50 | exact p99 | exact p100 | pool s to ready | of the cheapest 95% | to exact | ready early | failed | checked | wrong | held | bounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | 180 | 0.17 | 0.90 | 2.98 | 5.4 | 0.17 | 11.1 | 13.8 | 3.8 | 1.35 | 8.1 | 16 | 0 | 18 | 0 | 469 | 474 |
| steady | files | 33 | 0.19 | 0.41 | 0.52 | 0.52 | 0.19 | 0.52 | 0.52 | 0.12 | 0.10 | 0.12 | 0 | 0 | 4 | 0 | 0 | 0 |
| steady | pruned | 5 | 0.06 | 0.08 | 0.08 | 0.08 | 0.06 | 0.08 | 0.08 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| steady | rollups | 79 | 0.14 | 0.42 | 0.48 | 0.48 | 0.14 | 0.48 | 0.48 | 0.12 | 0.07 | 0.12 | 0 | 0 | 8 | 0 | 0 | 0 |
| steady | shards | 63 | 0.34 | 1.70 | 5.4 | 5.4 | 0.42 | 13.8 | 13.8 | 3.6 | 2.13 | 7.9 | 16 | 0 | 6 | 0 | 469 | 474 |
| crowd1 | all | 600 | 2.29 | 11.7 | 17.8 | 60.3 | 2.35 | 34.4 | 60.3 | 22.3 | 5.5 | 29.1 | 67 | 0 | 23 | 0 | 1864 | 1924 |
| crowd1 | files | 120 | 2.01 | 3.3 | 3.9 | 4.1 | 2.01 | 3.9 | 4.1 | 0.28 | 0.23 | 0.28 | 0 | 0 | 6 | 0 | 0 | 0 |
| crowd1 | pruned | 37 | 1.37 | 2.35 | 2.82 | 2.82 | 1.37 | 2.82 | 2.82 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1 | rollups | 237 | 1.85 | 3.3 | 3.9 | 4.3 | 1.85 | 3.9 | 4.3 | 0.44 | 0.21 | 0.44 | 0 | 0 | 12 | 0 | 0 | 0 |
| crowd1 | shards | 206 | 5.8 | 15.5 | 27.6 | 60.3 | 10.2 | 36.9 | 60.3 | 21.6 | 7.2 | 28.4 | 67 | 0 | 5 | 0 | 1864 | 1924 |
| crowd2 | all | 600 | 1.82 | 7.4 | 10.7 | 40.4 | 1.86 | 40.8 | 44.2 | 12.9 | 3.5 | 21.9 | 61 | 0 | 25 | 0 | 3373 | 3480 |
| crowd2 | files | 88 | 1.87 | 2.80 | 5.2 | 5.2 | 1.87 | 5.2 | 5.2 | 0.23 | 0.15 | 0.23 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd2 | pruned | 56 | 1.23 | 1.81 | 1.86 | 1.86 | 1.23 | 1.86 | 1.86 | 0.00 | 0.00 | 0.00 | 0 | 0 | 1 | 0 | 0 | 0 |
| crowd2 | rollups | 267 | 1.56 | 2.71 | 4.1 | 5.8 | 1.56 | 4.1 | 5.8 | 0.45 | 0.20 | 0.45 | 0 | 0 | 15 | 0 | 0 | 0 |
| crowd2 | shards | 189 | 4.6 | 10.1 | 25.3 | 40.4 | 6.5 | 43.3 | 44.2 | 12.2 | 4.4 | 21.2 | 61 | 0 | 5 | 0 | 3373 | 3480 |
| crowd3 | all | 600 | 1.91 | 11.8 | 18.7 | 31.4 | 1.92 | 32.6 | 45.9 | 12.2 | 5.1 | 21.4 | 53 | 0 | 24 | 0 | 1180 | 1195 |
| crowd3 | files | 85 | 1.91 | 2.68 | 3.1 | 3.1 | 1.91 | 3.1 | 3.1 | 0.19 | 0.15 | 0.19 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd3 | pruned | 57 | 1.34 | 1.92 | 2.30 | 2.30 | 1.34 | 2.30 | 2.30 | 0.00 | 0.00 | 0.00 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd3 | rollups | 250 | 1.55 | 2.50 | 3.0 | 3.7 | 1.55 | 3.0 | 3.7 | 0.33 | 0.16 | 0.33 | 0 | 0 | 12 | 0 | 0 | 0 |
| crowd3 | shards | 208 | 4.9 | 14.9 | 21.1 | 31.4 | 8.0 | 35.7 | 45.9 | 11.7 | 7.4 | 20.9 | 53 | 0 | 6 | 0 | 1180 | 1195 |
| crowd4 | all | 600 | 1.89 | 10.5 | 13.6 | 20.7 | 1.93 | 19.7 | 22.6 | 9.9 | 5.3 | 13.6 | 52 | 0 | 4 | 0 | 1796 | 1887 |
| crowd4 | files | 96 | 1.88 | 2.93 | 3.3 | 3.3 | 1.88 | 3.3 | 3.3 | 0.27 | 0.20 | 0.27 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd4 | pruned | 34 | 1.37 | 1.83 | 1.97 | 1.97 | 1.37 | 1.97 | 1.97 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd4 | rollups | 268 | 1.50 | 2.53 | 3.4 | 4.2 | 1.50 | 3.4 | 4.2 | 0.38 | 0.18 | 0.38 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd4 | shards | 202 | 4.8 | 12.5 | 14.5 | 20.7 | 8.3 | 20.7 | 22.6 | 9.3 | 7.1 | 12.9 | 52 | 0 | 0 | 0 | 1796 | 1887 |
| crowd5 | all | 600 | 2.23 | 8.2 | 15.4 | 27.8 | 2.27 | 29.2 | 38.5 | 11.2 | 3.8 | 19.0 | 53 | 0 | 4 | 0 | 1677 | 1708 |
| crowd5 | files | 113 | 2.07 | 3.5 | 7.3 | 7.4 | 2.07 | 7.4 | 16.9 | 0.77 | 0.21 | 0.78 | 1 | 0 | 0 | 0 | 2 | 2 |
| crowd5 | pruned | 33 | 1.85 | 2.83 | 3.1 | 3.1 | 1.85 | 3.1 | 3.1 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd5 | rollups | 259 | 1.76 | 2.92 | 3.3 | 15.1 | 1.76 | 3.3 | 15.1 | 0.94 | 0.15 | 0.94 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd5 | shards | 195 | 5.1 | 12.8 | 27.5 | 27.8 | 7.0 | 34.6 | 38.5 | 9.5 | 5.4 | 17.3 | 52 | 0 | 0 | 0 | 1675 | 1706 |

## Where the wait until ready went

| load | path | band | jobs | ready | arrival | submit | compile | planner | turn | network | relay | queue | worker | late | merge queue | merge | executor | commit | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | p40-60 | 36 | 0.17 | 0.01 | 0.00 | 0.02 | 0.00 | 0.00 | 0.02 | 0.00 | 0.00 | 0.08 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 |
| steady | all | p92-98 | 11 | 0.98 | 0.01 | 0.00 | 0.04 | 0.03 | 0.00 | 0.07 | 0.17 | 0.03 | 0.38 | 0.05 | 0.09 | 0.04 | 0.05 | 0.02 | 0.01 |
| steady | all | slowest 1% | 2 | 4.2 | 0.00 | 0.00 | 0.04 | 0.20 | 0.00 | 0.15 | 0.06 | 0.50 | 2.65 | 0.04 | 0.24 | 0.13 | 0.15 | 0.02 | 0.02 |
| steady | files | p40-60 | 6 | 0.20 | 0.01 | 0.00 | 0.01 | 0.01 | 0.00 | 0.01 | 0.00 | 0.01 | 0.12 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 | 0.02 |
| steady | files | slowest 1% | 1 | 0.52 | 0.00 | 0.00 | 0.02 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 | 0.15 | 0.00 | 0.00 | 0.00 | 0.01 | 0.27 | 0.06 |
| steady | pruned | p40-60 | 1 | 0.06 | 0.00 | 0.00 | 0.02 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 |
| steady | pruned | slowest 1% | 1 | 0.08 | 0.01 | 0.00 | 0.02 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.03 | 0.01 |
| steady | rollups | p40-60 | 16 | 0.14 | 0.01 | 0.00 | 0.02 | 0.00 | 0.00 | 0.01 | 0.00 | 0.00 | 0.05 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 |
| steady | rollups | slowest 1% | 1 | 0.48 | 0.01 | 0.00 | 0.02 | 0.00 | 0.00 | 0.01 | 0.02 | 0.00 | 0.40 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 |
| steady | shards | p40-60 | 12 | 0.33 | 0.01 | 0.00 | 0.02 | 0.01 | 0.00 | 0.04 | 0.02 | 0.01 | 0.15 | 0.01 | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 |
| steady | shards | slowest 1% | 1 | 5.4 | 0.00 | 0.00 | 0.03 | 0.00 | 0.00 | 0.06 | 0.06 | 0.48 | 4.5 | 0.00 | 0.00 | 0.00 | 0.26 | 0.03 | 0.02 |
| crowd1 | all | p40-60 | 120 | 2.34 | 0.48 | 0.66 | 0.26 | 0.07 | 0.00 | 0.11 | 0.00 | 0.39 | 0.12 | 0.00 | 0.00 | 0.00 | 0.11 | 0.13 | 0.01 |
| crowd1 | all | p92-98 | 36 | 11.9 | 0.42 | 0.55 | 0.23 | 0.28 | 2.23 | 0.29 | 0.41 | 6.1 | 0.33 | 0.42 | 0.27 | 0.06 | 0.23 | 0.02 | 0.02 |
| crowd1 | all | slowest 1% | 6 | 30.0 | 0.42 | 0.65 | 0.29 | 0.19 | 1.61 | 0.38 | 0.45 | 14.4 | 5.7 | 0.17 | 4.3 | 0.57 | 0.52 | 0.03 | 0.24 |
| crowd1 | files | p40-60 | 24 | 2.02 | 0.41 | 0.46 | 0.22 | 0.08 | 0.00 | 0.14 | 0.00 | 0.36 | 0.18 | 0.00 | 0.00 | 0.00 | 0.04 | 0.12 | 0.00 |
| crowd1 | files | slowest 1% | 2 | 4.0 | 0.59 | 1.19 | 0.34 | 0.20 | 0.00 | 0.11 | 0.00 | 1.15 | 0.27 | 0.00 | 0.00 | 0.00 | 0.01 | 0.06 | 0.08 |
| crowd1 | pruned | p40-60 | 8 | 1.30 | 0.36 | 0.37 | 0.21 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.23 | 0.11 | 0.01 |
| crowd1 | pruned | slowest 1% | 1 | 2.82 | 0.57 | 1.24 | 0.52 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.34 | 0.14 | 0.01 |
| crowd1 | rollups | p40-60 | 48 | 1.87 | 0.43 | 0.50 | 0.25 | 0.05 | 0.00 | 0.09 | 0.00 | 0.23 | 0.10 | 0.00 | 0.00 | 0.00 | 0.08 | 0.14 | 0.01 |
| crowd1 | rollups | slowest 1% | 3 | 4.2 | 0.55 | 0.72 | 0.26 | 0.01 | 0.00 | 0.08 | 0.08 | 1.87 | 0.32 | 0.00 | 0.11 | 0.04 | 0.02 | 0.04 | 0.07 |
| crowd1 | shards | p40-60 | 41 | 5.9 | 0.43 | 0.56 | 0.25 | 0.25 | 0.00 | 0.15 | 0.30 | 2.98 | 0.30 | 0.18 | 0.16 | 0.07 | 0.17 | 0.03 | 0.02 |
| crowd1 | shards | slowest 1% | 3 | 41.7 | 0.42 | 0.62 | 0.33 | 0.20 | 1.18 | 0.53 | 0.42 | 20.3 | 9.6 | 0.34 | 5.7 | 1.00 | 0.77 | 0.04 | 0.25 |
| crowd2 | all | p40-60 | 120 | 1.84 | 0.52 | 0.43 | 0.20 | 0.05 | 0.00 | 0.10 | 0.00 | 0.24 | 0.09 | 0.01 | 0.00 | 0.00 | 0.09 | 0.10 | 0.01 |
| crowd2 | all | p92-98 | 36 | 7.4 | 0.44 | 0.34 | 0.18 | 0.20 | 0.90 | 0.15 | 0.33 | 4.0 | 0.34 | 0.09 | 0.12 | 0.03 | 0.19 | 0.02 | 0.03 |
| crowd2 | all | slowest 1% | 6 | 21.5 | 0.56 | 0.53 | 0.22 | 0.14 | 1.61 | 0.26 | 0.78 | 11.7 | 2.90 | 0.24 | 2.15 | 0.34 | 0.05 | 0.01 | 0.02 |
| crowd2 | files | p40-60 | 17 | 1.86 | 0.53 | 0.39 | 0.19 | 0.12 | 0.00 | 0.12 | 0.00 | 0.24 | 0.16 | 0.00 | 0.01 | 0.00 | 0.02 | 0.08 | 0.02 |
| crowd2 | files | slowest 1% | 1 | 5.2 | 0.44 | 0.39 | 0.24 | 0.05 | 0.00 | 0.16 | 0.03 | 1.56 | 0.37 | 0.00 | 1.77 | 0.13 | 0.06 | 0.04 | 0.00 |
| crowd2 | pruned | p40-60 | 11 | 1.23 | 0.42 | 0.33 | 0.14 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.21 | 0.12 | 0.01 |
| crowd2 | pruned | slowest 1% | 1 | 1.86 | 0.64 | 0.78 | 0.23 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.05 | 0.15 | 0.00 |
| crowd2 | rollups | p40-60 | 54 | 1.55 | 0.44 | 0.31 | 0.18 | 0.07 | 0.00 | 0.09 | 0.00 | 0.14 | 0.07 | 0.00 | 0.00 | 0.00 | 0.12 | 0.12 | 0.01 |
| crowd2 | rollups | slowest 1% | 3 | 4.6 | 0.62 | 0.65 | 0.27 | 0.01 | 0.00 | 0.36 | 0.30 | 1.16 | 0.12 | 0.00 | 0.82 | 0.17 | 0.07 | 0.03 | 0.05 |
| crowd2 | shards | p40-60 | 38 | 4.5 | 0.42 | 0.30 | 0.18 | 0.20 | 0.00 | 0.15 | 0.24 | 2.34 | 0.22 | 0.11 | 0.15 | 0.03 | 0.08 | 0.04 | 0.03 |
| crowd2 | shards | slowest 1% | 2 | 32.9 | 0.63 | 0.62 | 0.17 | 0.06 | 1.87 | 0.20 | 1.72 | 22.0 | 4.3 | 0.52 | 0.55 | 0.14 | 0.05 | 0.01 | 0.04 |
| crowd3 | all | p40-60 | 120 | 1.90 | 0.43 | 0.55 | 0.21 | 0.07 | 0.00 | 0.08 | 0.00 | 0.26 | 0.08 | 0.00 | 0.00 | 0.00 | 0.10 | 0.10 | 0.01 |
| crowd3 | all | p92-98 | 36 | 11.8 | 0.39 | 0.44 | 0.19 | 0.34 | 2.02 | 0.21 | 0.58 | 6.3 | 0.44 | 0.24 | 0.36 | 0.10 | 0.19 | 0.02 | 0.04 |
| crowd3 | all | slowest 1% | 6 | 22.3 | 0.37 | 0.34 | 0.20 | 0.21 | 2.33 | 0.29 | 0.73 | 10.6 | 3.4 | 0.13 | 2.93 | 0.62 | 0.04 | 0.01 | 0.02 |
| crowd3 | files | p40-60 | 17 | 1.90 | 0.38 | 0.45 | 0.22 | 0.10 | 0.00 | 0.10 | 0.00 | 0.29 | 0.19 | 0.00 | 0.00 | 0.00 | 0.07 | 0.10 | 0.01 |
| crowd3 | files | slowest 1% | 1 | 3.1 | 0.54 | 0.83 | 0.21 | 0.03 | 0.00 | 0.12 | 0.00 | 0.97 | 0.38 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd3 | pruned | p40-60 | 12 | 1.29 | 0.37 | 0.40 | 0.20 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.17 | 0.12 | 0.01 |
| crowd3 | pruned | slowest 1% | 1 | 2.30 | 0.58 | 1.24 | 0.23 | 0.02 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.12 | 0.03 |
| crowd3 | rollups | p40-60 | 50 | 1.54 | 0.37 | 0.40 | 0.20 | 0.05 | 0.00 | 0.06 | 0.00 | 0.17 | 0.06 | 0.00 | 0.00 | 0.00 | 0.09 | 0.13 | 0.01 |
| crowd3 | rollups | slowest 1% | 3 | 3.3 | 0.37 | 0.42 | 0.22 | 0.31 | 0.00 | 0.18 | 0.07 | 1.09 | 0.17 | 0.00 | 0.20 | 0.10 | 0.04 | 0.06 | 0.04 |
| crowd3 | shards | p40-60 | 41 | 5.0 | 0.37 | 0.42 | 0.21 | 0.35 | 0.00 | 0.10 | 0.24 | 2.65 | 0.18 | 0.08 | 0.16 | 0.02 | 0.14 | 0.03 | 0.03 |
| crowd3 | shards | slowest 1% | 3 | 24.8 | 0.44 | 0.54 | 0.23 | 0.05 | 2.15 | 0.39 | 1.14 | 12.7 | 5.1 | 0.13 | 1.38 | 0.43 | 0.07 | 0.02 | 0.02 |
| crowd4 | all | p40-60 | 120 | 1.89 | 0.58 | 0.50 | 0.19 | 0.04 | 0.00 | 0.10 | 0.00 | 0.21 | 0.10 | 0.01 | 0.00 | 0.00 | 0.07 | 0.09 | 0.02 |
| crowd4 | all | p92-98 | 36 | 10.6 | 0.49 | 0.30 | 0.20 | 0.30 | 1.90 | 0.20 | 0.64 | 5.6 | 0.34 | 0.10 | 0.24 | 0.05 | 0.16 | 0.04 | 0.03 |
| crowd4 | all | slowest 1% | 6 | 15.3 | 0.45 | 0.21 | 0.19 | 0.33 | 5.4 | 0.41 | 0.55 | 3.9 | 0.50 | 0.14 | 2.09 | 0.33 | 0.29 | 0.10 | 0.35 |
| crowd4 | files | p40-60 | 19 | 1.85 | 0.55 | 0.36 | 0.18 | 0.05 | 0.00 | 0.14 | 0.00 | 0.24 | 0.18 | 0.00 | 0.00 | 0.00 | 0.06 | 0.08 | 0.02 |
| crowd4 | files | slowest 1% | 1 | 3.3 | 0.65 | 1.14 | 0.19 | 0.27 | 0.00 | 0.12 | 0.21 | 0.11 | 0.13 | 0.00 | 0.31 | 0.08 | 0.04 | 0.05 | 0.05 |
| crowd4 | pruned | p40-60 | 7 | 1.31 | 0.54 | 0.32 | 0.18 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.15 | 0.09 | 0.01 |
| crowd4 | pruned | slowest 1% | 1 | 1.97 | 0.65 | 0.90 | 0.17 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.12 | 0.10 | 0.03 |
| crowd4 | rollups | p40-60 | 53 | 1.49 | 0.52 | 0.31 | 0.17 | 0.04 | 0.00 | 0.06 | 0.00 | 0.11 | 0.05 | 0.00 | 0.00 | 0.00 | 0.11 | 0.11 | 0.01 |
| crowd4 | rollups | slowest 1% | 3 | 3.8 | 0.56 | 0.53 | 0.19 | 0.46 | 0.00 | 0.05 | 0.04 | 1.58 | 0.24 | 0.00 | 0.01 | 0.02 | 0.01 | 0.06 | 0.10 |
| crowd4 | shards | p40-60 | 41 | 4.9 | 0.45 | 0.27 | 0.18 | 0.30 | 0.00 | 0.13 | 0.30 | 2.32 | 0.23 | 0.15 | 0.29 | 0.07 | 0.08 | 0.04 | 0.05 |
| crowd4 | shards | slowest 1% | 3 | 16.7 | 0.47 | 0.18 | 0.21 | 0.26 | 5.0 | 0.56 | 0.74 | 4.5 | 0.71 | 0.09 | 2.86 | 0.32 | 0.09 | 0.11 | 0.67 |
| crowd5 | all | p40-60 | 120 | 2.23 | 0.57 | 0.55 | 0.26 | 0.07 | 0.00 | 0.08 | 0.00 | 0.26 | 0.11 | 0.00 | 0.00 | 0.00 | 0.18 | 0.12 | 0.01 |
| crowd5 | all | p92-98 | 36 | 8.9 | 0.54 | 0.48 | 0.26 | 0.54 | 0.62 | 0.20 | 0.45 | 4.8 | 0.34 | 0.07 | 0.30 | 0.07 | 0.22 | 0.03 | 0.04 |
| crowd5 | all | slowest 1% | 6 | 22.2 | 0.38 | 0.15 | 0.15 | 0.45 | 1.39 | 0.45 | 0.52 | 7.8 | 2.17 | 0.33 | 6.0 | 0.41 | 0.11 | 0.58 | 1.27 |
| crowd5 | files | p40-60 | 22 | 2.12 | 0.49 | 0.35 | 0.25 | 0.11 | 0.00 | 0.10 | 0.00 | 0.25 | 0.23 | 0.00 | 0.00 | 0.00 | 0.19 | 0.12 | 0.01 |
| crowd5 | files | slowest 1% | 2 | 7.3 | 0.73 | 0.91 | 0.35 | 0.03 | 0.00 | 0.15 | 0.05 | 2.72 | 1.01 | 0.00 | 1.02 | 0.10 | 0.25 | 0.02 | 0.01 |
| crowd5 | pruned | p40-60 | 6 | 1.80 | 0.56 | 0.46 | 0.27 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.30 | 0.20 | 0.01 |
| crowd5 | pruned | slowest 1% | 1 | 3.1 | 0.88 | 1.36 | 0.60 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.07 | 0.14 | 0.00 |
| crowd5 | rollups | p40-60 | 52 | 1.78 | 0.51 | 0.36 | 0.21 | 0.07 | 0.00 | 0.07 | 0.00 | 0.12 | 0.07 | 0.00 | 0.00 | 0.00 | 0.16 | 0.21 | 0.01 |
| crowd5 | rollups | slowest 1% | 3 | 7.3 | 0.73 | 0.94 | 0.24 | 0.09 | 0.00 | 0.14 | 0.02 | 3.2 | 0.45 | 0.00 | 1.09 | 0.21 | 0.01 | 0.05 | 0.11 |
| crowd5 | shards | p40-60 | 39 | 4.9 | 0.62 | 0.71 | 0.26 | 0.38 | 0.02 | 0.14 | 0.19 | 1.53 | 0.17 | 0.08 | 0.50 | 0.06 | 0.15 | 0.04 | 0.07 |
| crowd5 | shards | slowest 1% | 2 | 27.6 | 0.34 | 0.01 | 0.07 | 0.33 | 2.25 | 0.38 | 0.51 | 7.6 | 1.15 | 0.15 | 11.1 | 0.52 | 0.11 | 0.75 | 2.34 |

## The pool until p95

| load | p95 | limit | tasks slower than their class | dear jobs ready before cheap | jobs not ready by p95 | exact work | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 11.7 | 3.9 | 1.53 | 0.34 | 5.3 | 0.12 | 0.44 |
| crowd2 | 7.4 | 2.72 | 0.76 | 0.25 | 2.91 | 0.09 | 0.64 |
| crowd3 | 11.8 | 3.1 | 1.95 | 0.48 | 4.9 | 0.75 | 0.55 |
| crowd4 | 10.5 | 3.6 | 1.77 | 0.42 | 3.8 | 0.42 | 0.53 |
| crowd5 | 8.2 | 2.43 | 1.38 | 0.35 | 3.6 | 0.08 | 0.36 |

## Urgent work by class

| load | machines | read, GB | due | took | took, max | computing / CPU | held up, of the middle fifth | held up, of the slowest fifth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | cheap (148) | 0.26 | 20.2 | 23.5 | 33.4 | 1.28 | 2 | 23 |
| crowd1 | fast (3) | 0.86 | 11.9 | 25.0 | 25.6 | 1.98 | 3 | 16 |
| crowd1 | fast, relay (47) | 0.62 | 8.4 | 20.3 | 27.5 | 2.27 | 17 | 17 |
| crowd1 | slow (174) | 0.54 | 19.0 | 23.3 | 29.9 | 1.45 | 25 | 25 |
| crowd1 | standard (107) | 0.91 | 18.5 | 23.9 | 34.6 | 1.72 | 67 | 36 |
| crowd1 | standard, relay (17) | 0.58 | 11.6 | 18.0 | 19.7 | 2.19 | 3 | 3 |
| crowd2 | cheap (148) | 0.37 | 14.6 | 16.0 | 19.5 | 1.27 | 5 | 21 |
| crowd2 | fast (3) | 1.48 | 7.4 | 13.9 | 14.5 | 1.93 | 0 | 0 |
| crowd2 | fast, relay (47) | 0.65 | 3.4 | 9.7 | 12.4 | 2.20 | 10 | 12 |
| crowd2 | slow (174) | 0.74 | 14.8 | 16.3 | 19.7 | 1.28 | 40 | 22 |
| crowd2 | standard (107) | 1.17 | 11.7 | 14.3 | 17.3 | 1.61 | 57 | 65 |
| crowd2 | standard, relay (17) | 0.61 | 6.1 | 11.0 | 13.2 | 2.23 | 0 | 0 |
| crowd3 | cheap (148) | 0.21 | 9.1 | 11.1 | 16.5 | 1.29 | 0 | 10 |
| crowd3 | fast (3) | 0.82 | 7.5 | 14.9 | 16.8 | 2.06 | 2 | 0 |
| crowd3 | fast, relay (47) | 0.50 | 4.3 | 11.4 | 16.4 | 2.35 | 5 | 21 |
| crowd3 | slow (174) | 0.44 | 9.2 | 11.3 | 14.6 | 1.34 | 31 | 21 |
| crowd3 | standard (107) | 0.69 | 9.4 | 13.3 | 20.6 | 1.89 | 70 | 66 |
| crowd3 | standard, relay (17) | 0.47 | 6.1 | 9.6 | 12.0 | 2.13 | 0 | 2 |
| crowd4 | cheap (148) | 0.21 | 8.6 | 10.2 | 11.4 | 1.28 | 5 | 12 |
| crowd4 | fast (3) | 0.90 | 5.7 | 11.7 | 11.8 | 1.94 | 0 | 7 |
| crowd4 | fast, relay (47) | 0.62 | 3.8 | 9.4 | 11.3 | 2.36 | 9 | 25 |
| crowd4 | slow (174) | 0.43 | 8.7 | 10.2 | 12.4 | 1.30 | 33 | 37 |
| crowd4 | standard (107) | 0.78 | 7.8 | 10.4 | 11.8 | 1.72 | 60 | 39 |
| crowd4 | standard, relay (17) | 0.58 | 5.9 | 8.9 | 9.7 | 2.11 | 6 | 0 |
| crowd5 | cheap (148) | 0.21 | 9.3 | 12.3 | 14.9 | 1.27 | 15 | 21 |
| crowd5 | fast (3) | 0.95 | 6.2 | 15.1 | 16.3 | 2.30 | 8 | 1 |
| crowd5 | fast, relay (47) | 0.42 | 4.0 | 9.9 | 13.4 | 2.27 | 6 | 26 |
| crowd5 | slow (174) | 0.39 | 8.7 | 12.0 | 14.6 | 1.38 | 44 | 25 |
| crowd5 | standard (107) | 0.71 | 8.3 | 12.1 | 14.2 | 1.81 | 33 | 47 |
| crowd5 | standard, relay (17) | 0.39 | 5.6 | 8.7 | 13.0 | 1.99 | 4 | 0 |

## Who held up the slow jobs

| load | worker | jobs | busy, s | its class, s | bytes × | CPU × | computing, s | of which CPU | on disk, s | messages, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 410 (fast) | 8 of 120 | 25.0 | 20.4 | 1.28 | 1.33 | 24.7 | 11.2 | 0.27 | 8.4 |
| crowd1 | 150 (fast, relay) | 5 of 120 | 19.0 | 20.4 | 0.64 | 0.83 | 18.9 | 7.0 | 0.08 | 10.0 |
| crowd1 | 298 (slow) | 4 of 120 | 23.7 | 23.3 | 0.76 | 1.12 | 9.6 | 6.4 | 0.12 | 5.0 |
| crowd1 | 58 (slow) | 4 of 120 | 18.8 | 23.3 | 0.73 | 0.84 | 7.8 | 4.8 | 0.16 | 4.9 |
| crowd1 | 430 (fast) | 4 of 120 | 24.6 | 20.4 | 1.59 | 1.41 | 24.2 | 11.9 | 0.36 | 8.2 |
| crowd2 | 406 (standard) | 10 of 120 | 14.2 | 14.2 | 0.60 | 0.64 | 10.0 | 2.44 | 0.08 | 3.1 |
| crowd2 | 111 (standard) | 5 of 120 | 14.8 | 14.2 | 1.02 | 0.76 | 5.8 | 2.89 | 0.12 | 2.58 |
| crowd2 | 260 (fast, relay) | 5 of 120 | 9.8 | 9.8 | 1.16 | 1.05 | 8.5 | 3.5 | 0.15 | 5.6 |
| crowd2 | 34 (standard) | 4 of 120 | 14.9 | 14.2 | 1.07 | 1.08 | 6.6 | 4.1 | 0.16 | 2.82 |
| crowd2 | 321 (standard) | 4 of 120 | 14.0 | 14.2 | 0.86 | 0.87 | 7.1 | 3.3 | 0.06 | 3.4 |
| crowd3 | 6 (standard) | 6 of 120 | 12.3 | 12.8 | 0.65 | 0.95 | 11.5 | 5.1 | 0.07 | 3.5 |
| crowd3 | 241 (standard) | 4 of 120 | 12.4 | 12.8 | 0.86 | 0.96 | 9.3 | 5.2 | 0.07 | 4.0 |
| crowd3 | 57 (standard) | 4 of 120 | 12.4 | 12.8 | 0.65 | 1.02 | 11.0 | 5.5 | 0.16 | 3.2 |
| crowd3 | 54 (standard) | 4 of 120 | 12.1 | 12.8 | 0.71 | 0.85 | 11.2 | 4.6 | 0.19 | 3.5 |
| crowd3 | 0 (fast, relay) | 4 of 120 | 13.4 | 11.4 | 0.67 | 1.10 | 13.4 | 4.8 | 0.11 | 4.8 |
| crowd4 | 64 (slow) | 11 of 120 | 11.5 | 10.2 | 1.05 | 1.25 | 3.3 | 2.41 | 0.04 | 1.13 |
| crowd4 | 338 (slow) | 9 of 120 | 11.0 | 10.2 | 0.78 | 0.72 | 6.9 | 1.39 | 0.08 | 1.36 |
| crowd4 | 270 (fast) | 6 of 120 | 11.8 | 9.5 | 1.43 | 1.50 | 11.5 | 5.7 | 0.16 | 2.57 |
| crowd4 | 290 (fast, relay) | 6 of 120 | 11.0 | 9.5 | 0.65 | 0.88 | 11.0 | 3.4 | 0.09 | 4.9 |
| crowd4 | 337 (standard) | 5 of 120 | 10.6 | 10.3 | 0.89 | 1.03 | 8.5 | 4.1 | 0.08 | 2.86 |
| crowd5 | 390 (fast, relay) | 6 of 120 | 10.6 | 10.2 | 0.73 | 0.85 | 10.5 | 3.5 | 0.10 | 5.0 |
| crowd5 | 0 (fast, relay) | 6 of 120 | 11.5 | 10.2 | 0.70 | 0.91 | 11.5 | 3.7 | 0.11 | 5.2 |
| crowd5 | 111 (standard) | 5 of 120 | 10.8 | 11.9 | 0.81 | 0.87 | 8.6 | 4.2 | 0.06 | 4.5 |
| crowd5 | 454 (standard) | 5 of 120 | 12.0 | 11.9 | 0.94 | 0.80 | 9.3 | 3.8 | 0.07 | 4.2 |
| crowd5 | 78 (slow) | 5 of 120 | 10.9 | 12.0 | 0.81 | 1.02 | 3.5 | 2.58 | 0.03 | 2.24 |
