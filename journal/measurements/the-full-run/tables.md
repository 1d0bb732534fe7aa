# The full run's tables

`benchmarks/scale/table.py` made these, from the records up to the third crowd. [The entry](../the-full-run.md) explains them.

## Phases

| phase | took, s | CPU, s | read, GB | limit by CPU | by bytes | times the limit | machines | 50% done | 90% done | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 28.4 | 1225 | 0.86 | 6.2 | 0.02 | 4.6 | 496 | 11.7 | 15.7 | 28.4 |
| samples | 104 | 4186 | 634 | 21.1 | 18.2 | 4.9 | 496 | 61.6 | 102 | 104 |
| synopses | 911 | 28573 | 736 | 144 | 21.2 | 6.3 | 496 | 802 | 814 | 842 |
| choosing again | 866 | 62176 | 2262 | 313 | 65.0 | 2.77 | 496 | 764 | 838 | 858 |
| steady to exact | 88.4 | 1106 | 164 | 5.6 | 4.7 | 15.9 | 496 | 85.0 | 85.5 | 88.0 |
| crowd1 to ready | 41.0 | 1404 | 290 | 7.1 | 8.3 | 4.9 | 496 | 21.1 | 32.6 | 39.1 |
| crowd1 to exact | 55.0 | 2468 | 573 | 12.4 | 16.5 | 3.3 | 496 | 44.1 | 47.6 | 54.1 |
| crowd2 to ready | 30.2 | 1468 | 197 | 7.4 | 5.6 | 4.1 | 496 | 14.3 | 19.8 | 23.8 |
| crowd2 to exact | 39.3 | 2779 | 460 | 14.0 | 13.2 | 2.81 | 496 | 22.8 | 31.8 | 38.9 |
| crowd3 to ready | 23.5 | 1639 | 244 | 8.2 | 7.0 | 2.85 | 496 | 20.0 | 21.0 | 22.0 |
| crowd3 to exact | 35.9 | 2538 | 410 | 12.8 | 11.8 | 2.82 | 496 | 21.9 | 30.5 | 33.5 |

## Percent of workers' time, until 90% were done

| phase | machines | computing | cpu throttle | read throttle | fetching | no task | other lanes | merges | rollups | aborted | core: tasks | core: messages | core: network, rest | core: disk | core: stolen | sent, MB/s | disk read, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | all (496) | 20.0 | 22.8 | 0.00 | 0.00 | 57.2 | 0.00 | 0.00 | 0.00 | 0.00 | 15.5 | 2.82 | 3.3 | 0.37 | 3.6 | 0.02 | 47.2 |
| add | fast (3) | 39.0 | 0.00 | 0.00 | 0.00 | 61.0 | 0.00 | 0.00 | 0.00 | 0.00 | 32.4 | 3.1 | 5.0 | 1.36 | 0.99 | 0.04 | 166 |
| add | standard (106) | 29.8 | 11.3 | 0.00 | 0.00 | 58.9 | 0.00 | 0.00 | 0.00 | 0.00 | 24.1 | 2.82 | 3.2 | 0.50 | 4.4 | 0.02 | 66.7 |
| add | slow (174) | 14.7 | 23.9 | 0.00 | 0.00 | 61.3 | 0.00 | 0.00 | 0.00 | 0.00 | 11.5 | 2.28 | 2.51 | 0.26 | 3.2 | 0.01 | 29.9 |
| add | cheap (148) | 9.2 | 39.1 | 0.00 | 0.00 | 51.7 | 0.00 | 0.00 | 0.00 | 0.00 | 7.1 | 2.16 | 2.20 | 0.20 | 2.59 | 0.01 | 20.1 |
| add | relays (65) | 41.6 | 2.70 | 0.00 | 0.00 | 55.7 | 0.00 | 0.00 | 0.00 | 0.00 | 30.4 | 5.7 | 8.3 | 0.81 | 5.8 | 0.04 | 118 |
| samples | all (496) | 10.5 | 5.8 | 6.9 | 0.00 | 76.8 | 0.00 | 0.00 | 0.00 | 0.00 | 8.3 | 8.5 | 5.6 | 0.07 | 5.6 | 2.24 | 1.67 |
| samples | fast (3) | 31.3 | 0.00 | 0.24 | 0.00 | 68.5 | 0.00 | 0.00 | 0.00 | 0.00 | 21.7 | 14.9 | 7.6 | 0.45 | 11.3 | 1.99 | 12.8 |
| samples | standard (107) | 16.8 | 3.3 | 4.8 | 0.00 | 75.1 | 0.00 | 0.00 | 0.00 | 0.00 | 12.8 | 11.8 | 7.0 | 0.07 | 6.3 | 2.88 | 2.13 |
| samples | slow (174) | 6.4 | 6.3 | 8.2 | 0.00 | 79.2 | 0.00 | 0.00 | 0.00 | 0.00 | 5.8 | 6.6 | 4.7 | 0.06 | 5.1 | 2.45 | 0.49 |
| samples | cheap (148) | 3.4 | 9.3 | 9.5 | 0.00 | 77.8 | 0.00 | 0.00 | 0.00 | 0.00 | 3.1 | 4.5 | 3.5 | 0.03 | 4.3 | 1.42 | 0.36 |
| samples | relays (64) | 26.8 | 0.67 | 1.21 | 0.00 | 71.3 | 0.00 | 0.00 | 0.00 | 0.00 | 18.9 | 16.8 | 10.8 | 0.15 | 8.8 | 2.51 | 6.6 |
| synopses | all (496) | 16.0 | 9.4 | 0.22 | 0.00 | 74.4 | 0.00 | 0.00 | 0.00 | 0.00 | 7.0 | 10.4 | 12.2 | 0.12 | 8.3 | 7.6 | 5.0 |
| synopses | fast (3) | 45.7 | 0.00 | 0.00 | 0.00 | 54.3 | 0.00 | 0.00 | 0.00 | 0.00 | 14.6 | 19.6 | 20.2 | 0.13 | 17.2 | 11.9 | 13.0 |
| synopses | standard (107) | 26.1 | 1.13 | 0.06 | 0.00 | 72.7 | 0.00 | 0.00 | 0.00 | 0.00 | 10.2 | 13.5 | 16.0 | 0.13 | 10.4 | 10.4 | 7.9 |
| synopses | slow (174) | 9.4 | 9.6 | 0.24 | 0.00 | 80.8 | 0.00 | 0.00 | 0.00 | 0.00 | 5.7 | 8.4 | 10.0 | 0.13 | 7.1 | 7.0 | 3.8 |
| synopses | cheap (148) | 5.2 | 19.4 | 0.39 | 0.00 | 75.1 | 0.00 | 0.00 | 0.00 | 0.00 | 3.7 | 6.0 | 7.8 | 0.10 | 5.9 | 4.4 | 1.67 |
| synopses | relays (64) | 40.5 | 0.20 | 0.02 | 0.00 | 59.3 | 0.00 | 0.00 | 0.00 | 0.00 | 12.5 | 20.0 | 21.3 | 0.18 | 13.0 | 11.8 | 11.0 |
| choosing again | all (496) | 24.9 | 21.1 | 0.07 | 0.00 | 53.9 | 0.00 | 0.00 | 0.00 | 0.00 | 14.9 | 10.3 | 13.9 | 0.32 | 8.8 | 5.5 | 9.3 |
| choosing again | fast (3) | 49.3 | 0.00 | 0.00 | 0.00 | 50.7 | 0.00 | 0.00 | 0.00 | 0.00 | 26.2 | 16.4 | 17.3 | 0.82 | 14.0 | 8.3 | 25.3 |
| choosing again | standard (107) | 37.8 | 6.3 | 0.03 | 0.00 | 55.9 | 0.00 | 0.00 | 0.00 | 0.00 | 22.2 | 12.3 | 15.7 | 0.48 | 9.8 | 6.9 | 15.6 |
| choosing again | slow (174) | 20.0 | 24.0 | 0.08 | 0.00 | 55.8 | 0.00 | 0.00 | 0.00 | 0.00 | 13.1 | 8.9 | 13.0 | 0.26 | 8.4 | 5.4 | 6.7 |
| choosing again | cheap (148) | 10.3 | 37.3 | 0.11 | 0.00 | 52.3 | 0.00 | 0.00 | 0.00 | 0.00 | 7.2 | 7.1 | 11.2 | 0.15 | 7.5 | 3.9 | 2.22 |
| choosing again | relays (64) | 49.5 | 1.20 | 0.01 | 0.00 | 49.3 | 0.00 | 0.00 | 0.00 | 0.00 | 24.9 | 17.8 | 19.4 | 0.54 | 11.2 | 7.3 | 21.3 |
| steady to exact | all (496) | 4.3 | 1.62 | 3.6 | 8.7 | 81.8 | 0.05 | 0.86 | 0.41 | 0.14 | 2.59 | 4.4 | 9.2 | 0.20 | 6.3 | 0.43 | 8.2 |
| steady to exact | fast (3) | 13.8 | 0.00 | 0.58 | 12.9 | 72.8 | 0.05 | 1.27 | 3.5 | 0.47 | 7.1 | 6.4 | 11.2 | 0.83 | 7.8 | 0.90 | 34.3 |
| steady to exact | standard (107) | 6.2 | 0.71 | 2.74 | 9.2 | 81.2 | 0.00 | 0.70 | 0.61 | 0.10 | 4.0 | 4.6 | 9.8 | 0.33 | 6.7 | 0.73 | 12.4 |
| steady to exact | slow (174) | 2.98 | 1.93 | 3.8 | 7.5 | 83.7 | 0.00 | 0.75 | 0.23 | 0.10 | 1.88 | 3.5 | 8.5 | 0.16 | 6.6 | 0.34 | 5.9 |
| steady to exact | cheap (148) | 1.65 | 2.59 | 5.1 | 8.2 | 82.5 | 0.18 | 0.75 | 0.04 | 0.04 | 0.99 | 2.87 | 8.0 | 0.07 | 5.8 | 0.09 | 2.72 |
| steady to exact | relays (64) | 10.2 | 0.14 | 1.16 | 12.2 | 76.3 | 0.00 | 1.63 | 1.31 | 0.50 | 5.6 | 9.6 | 12.9 | 0.38 | 5.7 | 0.93 | 18.8 |
| crowd1 to ready | all (496) | 25.7 | 8.6 | 26.5 | 4.1 | 35.1 | 19.5 | 1.66 | 2.65 | 0.91 | 13.6 | 9.5 | 12.2 | 0.47 | 8.4 | 0.85 | 26.8 |
| crowd1 to ready | fast (3) | 79.9 | 0.00 | 1.27 | 8.0 | 10.8 | 38.5 | 9.1 | 10.5 | 4.6 | 31.1 | 21.4 | 22.2 | 1.28 | 13.6 | 1.52 | 92.0 |
| crowd1 to ready | standard (107) | 46.4 | 1.62 | 15.8 | 15.1 | 21.1 | 23.5 | 3.7 | 3.6 | 1.11 | 23.4 | 13.6 | 15.7 | 0.87 | 9.0 | 1.04 | 47.7 |
| crowd1 to ready | slow (174) | 19.4 | 8.7 | 35.4 | 0.18 | 36.3 | 20.2 | 0.47 | 2.99 | 0.54 | 12.3 | 7.1 | 10.5 | 0.42 | 8.1 | 0.80 | 21.9 |
| crowd1 to ready | cheap (148) | 9.5 | 17.2 | 33.7 | 0.01 | 39.5 | 18.4 | 0.15 | 1.04 | 0.76 | 6.2 | 4.8 | 8.8 | 0.23 | 7.9 | 0.33 | 9.7 |
| crowd1 to ready | relays (64) | 43.3 | 0.09 | 4.9 | 5.6 | 46.2 | 12.3 | 4.7 | 3.5 | 1.76 | 17.1 | 19.9 | 18.3 | 0.42 | 9.4 | 1.87 | 41.5 |
| crowd1 to exact | all (496) | 19.1 | 5.9 | 25.4 | 3.0 | 46.6 | 0.00 | 1.30 | 1.82 | 0.80 | 10.4 | 7.7 | 11.4 | 0.34 | 8.3 | 0.70 | 19.3 |
| crowd1 to exact | fast (3) | 58.8 | 0.00 | 2.95 | 7.2 | 31.0 | 0.02 | 7.0 | 7.2 | 3.5 | 23.8 | 16.9 | 19.4 | 1.00 | 13.5 | 1.20 | 70.1 |
| crowd1 to exact | standard (107) | 34.7 | 1.15 | 17.9 | 10.6 | 35.7 | 0.01 | 2.71 | 2.48 | 0.85 | 18.1 | 10.5 | 14.3 | 0.63 | 8.9 | 0.86 | 34.5 |
| crowd1 to exact | slow (174) | 14.4 | 6.0 | 32.8 | 0.20 | 46.6 | 0.00 | 0.40 | 2.05 | 0.61 | 9.3 | 5.8 | 10.1 | 0.31 | 8.0 | 0.66 | 15.4 |
| crowd1 to exact | cheap (148) | 7.1 | 11.8 | 31.2 | 0.02 | 49.9 | 0.00 | 0.13 | 0.71 | 0.68 | 4.7 | 4.2 | 8.5 | 0.16 | 7.7 | 0.33 | 6.8 |
| crowd1 to exact | relays (64) | 32.0 | 0.07 | 5.3 | 4.6 | 58.0 | 0.00 | 3.8 | 2.38 | 1.39 | 13.1 | 16.1 | 16.8 | 0.34 | 8.9 | 1.39 | 31.1 |
| crowd2 to ready | all (496) | 45.4 | 19.6 | 29.5 | 0.21 | 5.3 | 37.9 | 3.3 | 3.3 | 0.90 | 23.1 | 12.6 | 14.4 | 0.30 | 8.4 | 1.03 | 29.4 |
| crowd2 to ready | fast (3) | 98.0 | 0.00 | 0.41 | 0.01 | 1.59 | 18.0 | 7.0 | 13.1 | 4.6 | 34.4 | 24.4 | 29.6 | 0.79 | 9.0 | 0.72 | 153 |
| crowd2 to ready | standard (107) | 78.3 | 2.31 | 17.4 | 0.00 | 2.06 | 31.4 | 7.7 | 4.6 | 1.84 | 36.2 | 17.1 | 21.2 | 0.73 | 8.8 | 1.25 | 73.6 |
| crowd2 to ready | slow (174) | 35.7 | 18.3 | 43.0 | 0.00 | 2.88 | 43.1 | 1.80 | 4.3 | 0.41 | 22.3 | 9.8 | 11.6 | 0.21 | 7.9 | 0.97 | 10.8 |
| crowd2 to ready | cheap (148) | 18.8 | 42.3 | 34.7 | 0.00 | 4.2 | 43.5 | 0.93 | 1.12 | 0.33 | 12.4 | 6.8 | 9.4 | 0.06 | 7.9 | 0.55 | 2.79 |
| crowd2 to ready | relays (64) | 76.2 | 0.06 | 2.30 | 1.65 | 19.8 | 22.3 | 5.0 | 3.2 | 1.79 | 28.0 | 25.3 | 21.4 | 0.35 | 10.3 | 1.99 | 61.9 |
| crowd2 to exact | all (496) | 33.7 | 13.3 | 21.6 | 1.61 | 29.8 | 0.00 | 3.4 | 2.08 | 0.80 | 17.4 | 11.3 | 13.4 | 0.22 | 8.4 | 1.05 | 19.4 |
| crowd2 to exact | fast (3) | 98.3 | 0.00 | 0.70 | 0.01 | 0.99 | 0.15 | 8.6 | 8.2 | 3.4 | 36.7 | 21.4 | 29.8 | 0.79 | 10.0 | 0.86 | 149 |
| crowd2 to exact | standard (107) | 62.9 | 1.72 | 16.6 | 2.94 | 15.8 | 0.00 | 7.0 | 2.86 | 1.30 | 31.1 | 16.0 | 18.0 | 0.51 | 8.7 | 1.42 | 48.1 |
| crowd2 to exact | slow (174) | 24.6 | 12.9 | 30.9 | 0.55 | 31.0 | 0.00 | 1.33 | 2.69 | 0.28 | 15.5 | 8.7 | 11.2 | 0.16 | 8.1 | 1.00 | 6.8 |
| crowd2 to exact | cheap (148) | 12.2 | 28.1 | 23.5 | 0.00 | 36.2 | 0.00 | 0.58 | 0.70 | 0.20 | 8.1 | 6.0 | 9.2 | 0.06 | 7.8 | 0.55 | 1.75 |
| crowd2 to exact | relays (64) | 56.2 | 0.09 | 1.48 | 6.1 | 36.2 | 0.00 | 9.7 | 2.01 | 2.64 | 20.6 | 22.7 | 20.3 | 0.27 | 10.0 | 1.74 | 40.7 |
| crowd3 to ready | all (496) | 39.8 | 16.3 | 34.2 | 0.52 | 9.2 | 27.0 | 2.44 | 3.6 | 0.68 | 22.6 | 9.0 | 13.6 | 0.36 | 7.1 | 0.52 | 34.5 |
| crowd3 to ready | fast (3) | 97.7 | 0.00 | 0.35 | 0.00 | 1.95 | 17.3 | 5.9 | 13.0 | 9.3 | 35.9 | 16.7 | 30.7 | 1.83 | 13.1 | 0.69 | 191 |
| crowd3 to ready | standard (107) | 72.2 | 2.45 | 22.2 | 0.38 | 2.83 | 27.7 | 3.1 | 4.6 | 1.01 | 41.1 | 9.3 | 20.4 | 1.11 | 6.8 | 0.57 | 101 |
| crowd3 to ready | slow (174) | 30.3 | 18.3 | 46.4 | 0.10 | 4.8 | 29.2 | 2.14 | 4.6 | 0.34 | 20.5 | 6.7 | 10.5 | 0.12 | 7.1 | 0.41 | 6.4 |
| crowd3 to ready | cheap (148) | 15.3 | 31.4 | 42.7 | 0.01 | 10.7 | 29.8 | 1.29 | 1.70 | 0.21 | 10.4 | 5.4 | 8.7 | 0.05 | 6.4 | 0.23 | 2.37 |
| crowd3 to ready | relays (64) | 65.2 | 0.14 | 3.0 | 3.1 | 28.5 | 13.7 | 4.6 | 3.5 | 1.73 | 25.2 | 22.7 | 21.2 | 0.43 | 9.0 | 1.42 | 66.3 |
| crowd3 to exact | all (496) | 28.9 | 11.7 | 24.4 | 1.22 | 33.7 | 0.00 | 2.66 | 2.50 | 0.60 | 16.5 | 8.4 | 12.5 | 0.30 | 7.2 | 0.57 | 23.9 |
| crowd3 to exact | fast (3) | 86.3 | 0.00 | 0.24 | 1.60 | 11.9 | 0.21 | 7.0 | 9.0 | 6.9 | 36.1 | 15.9 | 25.4 | 1.33 | 13.3 | 0.81 | 144 |
| crowd3 to exact | standard (107) | 52.2 | 1.79 | 16.6 | 1.32 | 28.1 | 0.00 | 2.69 | 3.2 | 0.72 | 30.3 | 8.7 | 17.2 | 0.83 | 6.7 | 0.61 | 70.0 |
| crowd3 to exact | slow (174) | 21.6 | 13.1 | 33.3 | 0.61 | 31.4 | 0.00 | 1.82 | 3.2 | 0.25 | 14.7 | 6.4 | 10.1 | 0.13 | 7.3 | 0.47 | 4.4 |
| crowd3 to exact | cheap (148) | 10.7 | 22.6 | 29.8 | 0.07 | 36.8 | 0.00 | 1.60 | 1.17 | 0.16 | 7.3 | 5.2 | 8.7 | 0.07 | 6.5 | 0.35 | 1.63 |
| crowd3 to exact | relays (64) | 49.0 | 0.12 | 2.08 | 5.3 | 43.5 | 0.00 | 7.1 | 2.40 | 2.10 | 18.8 | 20.3 | 19.7 | 0.35 | 8.7 | 1.30 | 45.8 |

## Why the last were last

| phase | the last tenth | relays | time × | bytes × | CPU × | computing a byte × | busy, % of its time | all busy, p50 | all busy, max | the last | lost meanwhile |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 26 standard, 18 fast, 4 cheap, 1 slow | 22 | 1.14 | 32.6 | 1.12 | 0.04 | 26.6 | 6.6 | 15.7 | 230 (fast), busy 9.4 s | 0 |
| samples | 31 standard, 18 fast | 23 | 1.13 | 1.00 | 1.09 | 1.13 | 27.4 | 23.2 | 55.7 | 406 (standard), busy 28.2 s | 0 |
| synopses | 27 fast, 21 standard, 1 slow | 30 | 1.00 | 1.01 | 1.02 | 0.97 | 38.1 | 186 | 749 | 251 (standard), busy 380.6 s | 0 |
| choosing again | 24 fast, 22 cheap, 3 slow | 22 | 1.13 | 0.96 | 1.09 | 1.13 | 52.8 | 378 | 609 | 270 (fast), busy 405.7 s | 0 |
| steady to exact | 24 fast, 15 cheap, 8 standard, 2 slow | 28 | 1.03 | 1.01 | 1.03 | 1.07 | 10.4 | 7.9 | 21.3 | 180 (fast), busy 9.2 s | 0 |
| crowd1 to ready | 17 slow, 13 standard, 11 cheap, 8 fast | 9 | 1.13 | 1.17 | 1.16 | 0.83 | 40.3 | 12.3 | 32.4 | 227 (slow), busy 32.4 s | 0 |
| crowd1 to exact | 23 fast, 14 slow, 6 cheap, 6 standard | 24 | 1.02 | 1.03 | 1.01 | 0.95 | 48.8 | 24.0 | 38.5 | 250 (fast), busy 30.9 s | 0 |
| crowd2 to ready | 38 standard, 8 slow, 3 fast | 0 | 1.06 | 0.97 | 1.05 | 1.09 | 59.6 | 10.8 | 18.0 | 406 (standard), busy 11.6 s | 0 |
| crowd2 to exact | 40 fast, 9 standard | 37 | 1.07 | 1.04 | 1.04 | 0.99 | 63.5 | 21.4 | 35.3 | 370 (fast), busy 24.7 s | 0 |
| crowd3 to ready | 29 cheap, 8 fast, 7 slow, 5 standard | 7 | 1.02 | 0.87 | 1.10 | 1.30 | 62.0 | 13.4 | 19.6 | 200 (fast), busy 13.2 s | 0 |
| crowd3 to exact | 33 slow, 13 fast, 3 standard | 15 | 1.01 | 0.92 | 1.10 | 1.28 | 65.8 | 20.3 | 28.7 | 170 (fast), busy 14.4 s | 0 |

## Coordinators and the client: percent of a core, mean/peak

| phase | host | machine | etcd | front | gateway | planner | planner executors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| add | node0 | 6/8 | 8/10 | 8/10 | 0/1 0/1 0/1 | 1/2 1/2 1/2 1/2 | 0/0 0/0 0/1 0/0 |
| add | node1 | 6/8 | 7/11 | 9/10 | 0/1 0/1 0/1 | 2/3 2/2 1/2 1/3 | 0/1 0/0 0/0 0/0 |
| add | node2 | 22/30 | 10/16 | 77/99 | 0/1 0/1 0/1 | 2/3 2/3 2/3 2/3 | 0/0 0/0 0/0 0/0 |
| add | client | 0/1 |  | 0/2 |  |  |  |
| samples | node0 | 10/61 | 10/16 | 24/100 | 0/2 0/2 0/1 | 3/84 3/84 3/81 3/82 | 0/16 0/14 0/17 0/23 |
| samples | node1 | 8/60 | 9/12 | 11/40 | 0/2 0/2 0/1 | 4/95 3/89 3/87 3/87 | 1/11 0/14 0/16 0/15 |
| samples | node2 | 17/66 | 12/19 | 44/100 | 0/1 1/22 0/1 | 4/88 4/97 4/93 4/89 | 0/25 0/16 0/15 0/18 |
| samples | client | 0/4 |  | 1/2 |  |  |  |
| synopses | node0 | 13/42 | 11/22 | 35/112 | 0/2 0/3 0/2 | 3/38 3/40 3/41 4/43 | 1/20 1/21 1/19 1/19 |
| synopses | node1 | 11/46 | 11/23 | 18/113 | 0/2 0/2 0/2 | 4/48 4/51 4/48 4/48 | 1/25 1/33 1/33 1/26 |
| synopses | node2 | 18/54 | 14/27 | 44/111 | 0/2 0/2 0/3 | 5/66 5/58 5/56 5/55 | 1/41 1/31 1/36 1/36 |
| synopses | client | 1/38 |  | 0/9 |  |  |  |
| choosing again | node0 | 12/49 | 13/28 | 40/112 | 0/5 0/3 0/4 | 2/52 2/49 2/51 2/59 | 0/23 0/21 0/23 0/24 |
| choosing again | node1 | 11/45 | 16/35 | 25/69 | 0/3 0/5 0/4 | 3/63 3/65 3/58 3/64 | 0/39 0/38 0/36 0/29 |
| choosing again | node2 | 15/59 | 12/23 | 46/121 | 0/2 0/2 0/3 | 2/68 2/70 2/66 2/58 | 0/29 0/26 0/33 0/35 |
| choosing again | client | 0/7 |  | 0/30 |  |  |  |
| steady to exact | node0 | 13/29 | 12/30 | 34/110 | 1/5 1/18 2/24 | 5/21 2/7 2/25 4/21 | 1/47 0/5 0/8 2/12 |
| steady to exact | node1 | 15/29 | 14/40 | 30/114 | 1/10 2/19 1/6 | 5/22 4/22 3/19 2/3 | 2/20 1/11 0/6 0/1 |
| steady to exact | node2 | 12/30 | 11/29 | 24/104 | 1/13 1/22 0/5 | 2/20 4/20 2/20 2/14 | 0/9 1/11 0/6 1/7 |
| steady to exact | client | 5/40 |  | 0/1 |  |  |  |
| crowd1 to ready | node0 | 22/57 | 18/34 | 41/72 | 3/42 3/36 2/31 | 12/42 15/58 15/47 12/57 | 6/52 8/52 7/50 7/52 |
| crowd1 to ready | node1 | 26/78 | 22/39 | 41/108 | 3/48 4/48 3/46 | 17/74 17/69 16/62 9/52 | 8/64 9/75 8/67 7/73 |
| crowd1 to ready | node2 | 21/90 | 17/31 | 26/58 | 3/38 2/31 3/39 | 9/61 12/67 14/72 12/76 | 6/88 5/81 7/79 7/74 |
| crowd1 to ready | client | 8/62 |  | 0/2 |  |  |  |
| crowd1 to exact | node0 | 18/57 | 16/34 | 36/72 | 2/42 2/36 2/31 | 10/42 11/58 11/47 9/57 | 5/58 6/52 5/50 5/52 |
| crowd1 to exact | node1 | 21/78 | 19/39 | 33/108 | 2/48 3/48 2/46 | 12/74 12/69 11/62 7/52 | 5/64 6/75 5/67 5/73 |
| crowd1 to exact | node2 | 18/90 | 15/31 | 22/58 | 2/38 1/31 2/39 | 7/61 9/67 11/72 9/76 | 4/88 4/81 6/79 5/74 |
| crowd1 to exact | client | 9/62 |  | 7/82 |  |  |  |
| crowd2 to ready | node0 | 31/85 | 21/30 | 44/84 | 5/48 4/34 3/31 | 23/66 17/64 22/68 27/67 | 11/65 9/57 9/74 12/62 |
| crowd2 to ready | node1 | 35/81 | 24/34 | 37/72 | 4/42 4/40 5/45 | 24/61 23/67 26/67 25/71 | 13/64 12/72 14/64 13/69 |
| crowd2 to ready | node2 | 30/66 | 22/34 | 33/57 | 4/37 4/37 3/29 | 16/53 23/63 19/66 23/56 | 9/61 10/56 12/59 14/81 |
| crowd2 to ready | client | 7/61 |  | 0/1 |  |  |  |
| crowd2 to exact | node0 | 25/85 | 20/30 | 43/84 | 4/48 3/34 3/31 | 18/66 13/64 16/68 21/67 | 8/65 6/57 6/74 8/62 |
| crowd2 to exact | node1 | 29/81 | 23/42 | 36/95 | 4/42 4/40 3/45 | 17/61 16/67 20/67 17/71 | 8/64 8/72 10/64 9/69 |
| crowd2 to exact | node2 | 25/66 | 21/36 | 33/82 | 3/37 4/37 2/29 | 12/53 16/63 14/66 16/56 | 6/61 7/56 8/59 9/81 |
| crowd2 to exact | client | 7/61 |  | 0/1 |  |  |  |
| crowd3 to ready | node0 | 26/74 | 22/34 | 39/90 | 5/44 4/41 3/38 | 20/61 23/54 21/60 16/58 | 9/55 12/55 10/66 8/56 |
| crowd3 to ready | node1 | 31/81 | 24/37 | 32/83 | 3/35 4/41 3/37 | 20/66 23/78 18/63 23/63 | 10/65 10/56 9/59 11/58 |
| crowd3 to ready | node2 | 28/87 | 18/27 | 24/64 | 3/33 3/36 4/43 | 25/66 20/72 20/71 20/74 | 10/68 9/68 9/66 9/67 |
| crowd3 to ready | client | 7/63 |  | 0/1 |  |  |  |
| crowd3 to exact | node0 | 22/74 | 20/34 | 35/90 | 4/44 3/41 2/38 | 15/61 17/54 16/60 12/58 | 6/55 9/55 7/66 6/56 |
| crowd3 to exact | node1 | 26/81 | 22/37 | 29/83 | 3/35 4/41 2/37 | 14/66 18/78 14/63 17/63 | 7/65 7/56 7/59 8/58 |
| crowd3 to exact | node2 | 23/87 | 17/27 | 22/64 | 2/33 3/36 3/43 | 18/66 16/72 15/71 16/74 | 7/68 7/68 6/66 7/67 |
| crowd3 to exact | client | 6/63 |  | 0/1 |  |  |  |

## Requests

| load | path | jobs | ready p50 | ready p95 | ready p99 | ready p100 | exact p50 | exact p99 | exact p100 | pool s to ready | of the cheapest 95% | to exact | ready early | failed | checked | wrong | held | bounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | 150 | 0.42 | 2.24 | 9.6 | 30.9 | 0.42 | 9.6 | 30.9 | 6.1 | 2.38 | 8.9 | 8 | 0 | 14 | 0 | 3589 | 3738 |
| steady | files | 27 | 0.45 | 1.15 | 1.35 | 1.35 | 0.45 | 1.35 | 1.35 | 0.19 | 0.16 | 0.19 | 0 | 0 | 3 | 0 | 0 | 0 |
| steady | pruned | 5 | 0.10 | 0.22 | 0.22 | 0.22 | 0.10 | 0.22 | 0.22 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| steady | rollups | 77 | 0.37 | 1.29 | 9.6 | 9.6 | 0.37 | 9.6 | 9.6 | 0.59 | 0.45 | 0.59 | 0 | 0 | 7 | 0 | 0 | 0 |
| steady | shards | 41 | 0.67 | 3.1 | 30.9 | 30.9 | 0.84 | 30.9 | 30.9 | 5.3 | 3.3 | 8.1 | 8 | 0 | 4 | 0 | 3589 | 3738 |
| crowd1 | all | 600 | 3.9 | 11.2 | 19.5 | 41.0 | 4.1 | 31.2 | 55.0 | 12.8 | 4.5 | 22.4 | 49 | 0 | 30 | 0 | 1609 | 1633 |
| crowd1 | files | 112 | 3.9 | 5.6 | 5.7 | 5.7 | 3.9 | 5.7 | 5.7 | 0.39 | 0.32 | 0.39 | 0 | 0 | 5 | 0 | 0 | 0 |
| crowd1 | pruned | 51 | 1.78 | 4.1 | 4.8 | 4.8 | 1.78 | 4.8 | 4.8 | 0.00 | 0.00 | 0.00 | 0 | 0 | 5 | 0 | 0 | 0 |
| crowd1 | rollups | 266 | 3.4 | 5.7 | 6.6 | 10.8 | 3.4 | 7.0 | 11.0 | 0.99 | 0.54 | 0.99 | 1 | 0 | 13 | 0 | 58 | 60 |
| crowd1 | shards | 171 | 7.0 | 17.7 | 38.9 | 41.0 | 10.2 | 54.8 | 55.0 | 11.4 | 5.5 | 21.0 | 48 | 0 | 7 | 0 | 1551 | 1573 |
| crowd2 | all | 600 | 3.3 | 12.9 | 20.2 | 30.2 | 3.4 | 36.9 | 39.3 | 11.9 | 6.6 | 22.4 | 65 | 0 | 24 | 0 | 2656 | 2818 |
| crowd2 | files | 90 | 3.1 | 4.4 | 5.2 | 5.2 | 3.1 | 5.2 | 5.2 | 0.31 | 0.27 | 0.31 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd2 | pruned | 33 | 2.22 | 3.4 | 3.4 | 3.4 | 2.22 | 3.4 | 3.4 | 0.00 | 0.00 | 0.00 | 0 | 0 | 1 | 0 | 0 | 0 |
| crowd2 | rollups | 261 | 2.93 | 4.3 | 5.5 | 8.3 | 2.93 | 5.5 | 8.3 | 0.61 | 0.36 | 0.61 | 0 | 0 | 14 | 0 | 0 | 0 |
| crowd2 | shards | 216 | 7.7 | 18.4 | 28.4 | 30.2 | 11.3 | 38.9 | 39.3 | 10.9 | 8.2 | 21.4 | 65 | 0 | 6 | 0 | 2656 | 2818 |
| crowd3 | all | 600 | 3.4 | 12.5 | 17.4 | 23.5 | 3.4 | 30.0 | 35.9 | 13.1 | 5.9 | 19.3 | 58 | 0 | 25 | 0 | 1454 | 1469 |
| crowd3 | files | 103 | 3.3 | 4.9 | 6.3 | 6.3 | 3.3 | 6.3 | 6.3 | 0.40 | 0.31 | 0.40 | 0 | 0 | 5 | 0 | 0 | 0 |
| crowd3 | pruned | 53 | 2.04 | 4.2 | 4.4 | 4.4 | 2.04 | 4.4 | 4.4 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd3 | rollups | 248 | 2.94 | 4.5 | 5.8 | 6.8 | 2.94 | 5.8 | 6.8 | 0.69 | 0.37 | 0.69 | 0 | 0 | 14 | 0 | 0 | 0 |
| crowd3 | shards | 196 | 7.5 | 14.6 | 21.8 | 23.5 | 11.5 | 32.1 | 35.9 | 12.0 | 7.3 | 18.2 | 58 | 0 | 6 | 0 | 1454 | 1469 |

## Where the wait until ready went

| load | path | band | jobs | ready | arrival | submit | compile | planner | turn | network | relay | queue | worker | late | merge queue | merge | executor | commit | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | p40-60 | 30 | 0.42 | 0.04 | 0.00 | 0.05 | 0.03 | 0.00 | 0.04 | 0.01 | 0.01 | 0.20 | 0.00 | 0.00 | 0.00 | 0.01 | 0.03 | 0.00 |
| steady | all | p92-98 | 9 | 2.35 | 0.04 | 0.00 | 0.06 | 0.07 | 0.00 | 0.10 | 0.12 | 0.60 | 0.78 | 0.07 | 0.30 | 0.04 | 0.12 | 0.04 | 0.01 |
| steady | all | slowest 1% | 2 | 20.2 | 0.07 | 0.00 | 0.03 | 0.06 | 0.00 | 2.43 | 0.00 | 0.09 | 1.53 | 0.00 | 5.0 | 0.36 | 0.05 | 0.11 | 10.5 |
| steady | files | p40-60 | 6 | 0.44 | 0.05 | 0.00 | 0.05 | 0.02 | 0.00 | 0.07 | 0.00 | 0.00 | 0.19 | 0.00 | 0.01 | 0.00 | 0.01 | 0.03 | 0.00 |
| steady | files | slowest 1% | 1 | 1.35 | 0.10 | 0.00 | 0.06 | 0.25 | 0.00 | 0.17 | 0.00 | 0.11 | 0.13 | 0.00 | 0.20 | 0.03 | 0.15 | 0.17 | 0.00 |
| steady | pruned | p40-60 | 1 | 0.10 | 0.03 | 0.00 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.04 | 0.00 |
| steady | pruned | slowest 1% | 1 | 0.22 | 0.09 | 0.01 | 0.06 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 | 0.04 | 0.00 |
| steady | rollups | p40-60 | 16 | 0.36 | 0.05 | 0.00 | 0.04 | 0.01 | 0.00 | 0.03 | 0.00 | 0.02 | 0.15 | 0.00 | 0.00 | 0.00 | 0.01 | 0.04 | 0.00 |
| steady | rollups | slowest 1% | 1 | 9.6 | 0.07 | 0.00 | 0.04 | 0.00 | 0.00 | 0.01 | 0.00 | 0.00 | 0.04 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 | 9.4 |
| steady | shards | p40-60 | 8 | 0.70 | 0.07 | 0.00 | 0.07 | 0.04 | 0.00 | 0.06 | 0.09 | 0.03 | 0.15 | 0.03 | 0.04 | 0.04 | 0.03 | 0.06 | 0.00 |
| steady | shards | slowest 1% | 1 | 30.9 | 0.07 | 0.00 | 0.02 | 0.11 | 0.00 | 4.8 | 0.01 | 0.17 | 3.0 | 0.00 | 10.1 | 0.71 | 0.10 | 0.20 | 11.6 |
| crowd1 | all | p40-60 | 120 | 3.9 | 0.66 | 0.87 | 0.33 | 0.31 | 0.00 | 0.23 | 0.02 | 0.68 | 0.16 | 0.04 | 0.03 | 0.00 | 0.28 | 0.27 | 0.00 |
| crowd1 | all | p92-98 | 36 | 11.7 | 0.65 | 0.69 | 0.35 | 0.77 | 0.67 | 0.54 | 0.54 | 5.7 | 0.43 | 0.35 | 0.45 | 0.05 | 0.23 | 0.21 | 0.05 |
| crowd1 | all | slowest 1% | 6 | 29.0 | 0.65 | 0.84 | 0.32 | 0.39 | 0.87 | 0.32 | 0.61 | 15.6 | 4.5 | 0.04 | 3.3 | 0.31 | 0.65 | 0.06 | 0.52 |
| crowd1 | files | p40-60 | 23 | 3.8 | 0.61 | 0.71 | 0.29 | 0.32 | 0.00 | 0.38 | 0.00 | 0.70 | 0.22 | 0.00 | 0.00 | 0.00 | 0.21 | 0.33 | 0.00 |
| crowd1 | files | slowest 1% | 2 | 5.7 | 0.85 | 1.89 | 0.48 | 0.72 | 0.00 | 0.30 | 0.00 | 0.99 | 0.39 | 0.00 | 0.00 | 0.00 | 0.01 | 0.07 | 0.00 |
| crowd1 | pruned | p40-60 | 10 | 1.74 | 0.57 | 0.26 | 0.20 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.11 | 0.59 | 0.00 |
| crowd1 | pruned | slowest 1% | 1 | 4.8 | 1.05 | 2.34 | 0.63 | 0.05 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.30 | 0.38 | 0.00 |
| crowd1 | rollups | p40-60 | 53 | 3.4 | 0.68 | 0.84 | 0.29 | 0.39 | 0.00 | 0.17 | 0.05 | 0.61 | 0.13 | 0.00 | 0.00 | 0.00 | 0.13 | 0.12 | 0.00 |
| crowd1 | rollups | slowest 1% | 3 | 8.1 | 0.67 | 0.60 | 0.30 | 0.12 | 0.00 | 0.31 | 0.65 | 4.1 | 0.47 | 0.00 | 0.40 | 0.03 | 0.05 | 0.44 | 0.00 |
| crowd1 | shards | p40-60 | 34 | 6.6 | 0.77 | 1.25 | 0.39 | 0.26 | 0.00 | 0.36 | 0.51 | 2.20 | 0.24 | 0.15 | 0.21 | 0.06 | 0.14 | 0.07 | 0.01 |
| crowd1 | shards | slowest 1% | 2 | 40.0 | 0.59 | 0.19 | 0.19 | 0.02 | 0.00 | 0.28 | 0.34 | 27.8 | 8.5 | 0.02 | 0.32 | 0.19 | 1.45 | 0.06 | 0.00 |
| crowd2 | all | p40-60 | 120 | 3.3 | 0.72 | 0.85 | 0.32 | 0.18 | 0.00 | 0.17 | 0.00 | 0.47 | 0.13 | 0.02 | 0.00 | 0.00 | 0.19 | 0.23 | 0.00 |
| crowd2 | all | p92-98 | 36 | 13.4 | 0.61 | 0.53 | 0.32 | 0.44 | 2.62 | 0.48 | 0.66 | 6.0 | 0.40 | 0.30 | 0.50 | 0.07 | 0.46 | 0.07 | 0.01 |
| crowd2 | all | slowest 1% | 6 | 25.1 | 0.66 | 0.74 | 0.24 | 0.49 | 2.78 | 0.59 | 1.16 | 7.3 | 1.05 | 0.04 | 6.7 | 0.67 | 0.45 | 0.24 | 2.00 |
| crowd2 | files | p40-60 | 18 | 3.1 | 0.67 | 0.60 | 0.25 | 0.22 | 0.00 | 0.21 | 0.01 | 0.50 | 0.27 | 0.00 | 0.02 | 0.01 | 0.17 | 0.15 | 0.00 |
| crowd2 | files | slowest 1% | 1 | 5.2 | 0.91 | 1.24 | 0.37 | 1.54 | 0.00 | 0.23 | 0.00 | 0.16 | 0.65 | 0.00 | 0.00 | 0.00 | 0.01 | 0.12 | 0.00 |
| crowd2 | pruned | p40-60 | 6 | 2.14 | 0.68 | 0.67 | 0.28 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.24 | 0.28 | 0.00 |
| crowd2 | pruned | slowest 1% | 1 | 3.4 | 0.88 | 1.42 | 0.43 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.45 | 0.23 | 0.00 |
| crowd2 | rollups | p40-60 | 52 | 2.88 | 0.67 | 0.62 | 0.29 | 0.16 | 0.00 | 0.12 | 0.00 | 0.46 | 0.12 | 0.00 | 0.00 | 0.00 | 0.13 | 0.31 | 0.00 |
| crowd2 | rollups | slowest 1% | 3 | 7.0 | 0.86 | 1.18 | 0.37 | 0.29 | 0.00 | 0.17 | 1.53 | 0.81 | 0.45 | 0.00 | 1.13 | 0.16 | 0.04 | 0.06 | 0.00 |
| crowd2 | shards | p40-60 | 43 | 7.6 | 0.69 | 0.71 | 0.30 | 0.60 | 0.00 | 0.21 | 0.36 | 3.7 | 0.30 | 0.22 | 0.19 | 0.04 | 0.19 | 0.08 | 0.02 |
| crowd2 | shards | slowest 1% | 3 | 29.4 | 0.63 | 0.43 | 0.21 | 0.65 | 2.52 | 0.76 | 0.40 | 6.8 | 0.98 | 0.00 | 10.2 | 0.89 | 0.59 | 0.43 | 3.9 |
| crowd3 | all | p40-60 | 120 | 3.4 | 0.73 | 0.71 | 0.27 | 0.20 | 0.00 | 0.22 | 0.01 | 0.63 | 0.15 | 0.02 | 0.00 | 0.00 | 0.11 | 0.34 | 0.00 |
| crowd3 | all | p92-98 | 36 | 12.7 | 0.66 | 0.56 | 0.24 | 0.56 | 2.08 | 0.34 | 0.47 | 6.7 | 0.34 | 0.29 | 0.08 | 0.02 | 0.30 | 0.06 | 0.00 |
| crowd3 | all | slowest 1% | 6 | 20.0 | 0.61 | 0.42 | 0.27 | 0.79 | 1.10 | 0.33 | 1.48 | 10.6 | 1.51 | 0.10 | 1.59 | 0.57 | 0.53 | 0.04 | 0.01 |
| crowd3 | files | p40-60 | 20 | 3.3 | 0.60 | 0.50 | 0.30 | 0.33 | 0.00 | 0.31 | 0.00 | 0.62 | 0.21 | 0.00 | 0.00 | 0.00 | 0.16 | 0.26 | 0.00 |
| crowd3 | files | slowest 1% | 2 | 6.3 | 0.53 | 0.53 | 0.23 | 0.18 | 0.00 | 0.50 | 0.00 | 3.6 | 0.70 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd3 | pruned | p40-60 | 10 | 2.06 | 0.65 | 0.74 | 0.24 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.21 | 0.22 | 0.00 |
| crowd3 | pruned | slowest 1% | 1 | 4.4 | 1.37 | 1.75 | 0.38 | 0.02 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.18 | 0.75 | 0.00 |
| crowd3 | rollups | p40-60 | 49 | 2.89 | 0.65 | 0.53 | 0.23 | 0.22 | 0.00 | 0.20 | 0.00 | 0.40 | 0.10 | 0.00 | 0.00 | 0.00 | 0.11 | 0.46 | 0.00 |
| crowd3 | rollups | slowest 1% | 3 | 6.3 | 1.06 | 1.11 | 0.21 | 0.04 | 0.00 | 0.07 | 0.87 | 2.21 | 0.23 | 0.00 | 0.29 | 0.04 | 0.07 | 0.09 | 0.00 |
| crowd3 | shards | p40-60 | 39 | 7.3 | 0.76 | 0.76 | 0.29 | 0.50 | 0.04 | 0.23 | 0.33 | 3.7 | 0.22 | 0.17 | 0.12 | 0.03 | 0.13 | 0.07 | 0.00 |
| crowd3 | shards | slowest 1% | 2 | 22.6 | 0.69 | 0.68 | 0.21 | 0.97 | 0.00 | 0.42 | 0.33 | 12.5 | 2.21 | 0.00 | 3.3 | 1.22 | 0.08 | 0.04 | 0.00 |

## The pool until p95

| load | p95 | limit | tasks slower than their class | dear jobs ready before cheap | jobs not ready by p95 | exact work | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 11.2 | 2.94 | 1.58 | 0.28 | 4.9 | 0.42 | 1.08 |
| crowd2 | 12.9 | 4.1 | 2.49 | 0.34 | 3.7 | 1.64 | 0.61 |
| crowd3 | 12.5 | 3.7 | 2.19 | 0.47 | 4.7 | 0.52 | 0.86 |

## Urgent work by class

| load | machines | read, GB | due | took | took, max | computing / CPU | held up, of the middle fifth | held up, of the slowest fifth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | cheap (148) | 0.28 | 11.7 | 14.1 | 25.9 | 1.43 | 1 | 10 |
| crowd1 | fast (3) | 0.72 | 6.1 | 14.8 | 15.0 | 2.36 | 11 | 17 |
| crowd1 | fast, relay (47) | 0.92 | 4.8 | 11.7 | 19.8 | 2.46 | 12 | 23 |
| crowd1 | slow (174) | 0.39 | 8.6 | 11.1 | 32.4 | 1.48 | 26 | 26 |
| crowd1 | standard (107) | 0.75 | 8.0 | 12.2 | 30.3 | 1.90 | 63 | 43 |
| crowd1 | standard, relay (17) | 0.82 | 8.2 | 11.1 | 19.4 | 2.06 | 1 | 1 |
| crowd2 | cheap (148) | 0.16 | 8.8 | 10.3 | 12.7 | 1.39 | 1 | 8 |
| crowd2 | fast (3) | 0.69 | 6.3 | 17.2 | 17.3 | 2.74 | 4 | 15 |
| crowd2 | fast, relay (47) | 0.43 | 3.9 | 11.4 | 15.3 | 2.65 | 10 | 40 |
| crowd2 | slow (174) | 0.37 | 8.5 | 10.6 | 14.0 | 1.50 | 44 | 15 |
| crowd2 | standard (107) | 0.79 | 9.3 | 13.3 | 18.0 | 2.00 | 51 | 40 |
| crowd2 | standard, relay (17) | 0.41 | 5.7 | 10.1 | 11.2 | 2.39 | 2 | 2 |
| crowd3 | cheap (148) | 0.24 | 10.1 | 12.6 | 15.0 | 1.37 | 1 | 4 |
| crowd3 | fast (3) | 0.78 | 7.4 | 17.2 | 17.6 | 2.41 | 1 | 19 |
| crowd3 | fast, relay (47) | 0.53 | 4.0 | 11.6 | 16.0 | 2.60 | 8 | 53 |
| crowd3 | slow (174) | 0.49 | 10.7 | 13.9 | 17.6 | 1.37 | 41 | 11 |
| crowd3 | standard (107) | 0.86 | 10.3 | 14.4 | 19.6 | 1.67 | 62 | 29 |
| crowd3 | standard, relay (17) | 0.53 | 6.0 | 10.2 | 13.2 | 2.15 | 2 | 4 |

## Who held up the slow jobs

| load | worker | jobs | busy, s | its class, s | bytes × | CPU × | computing, s | of which CPU | on disk, s | messages, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 410 (fast) | 8 of 120 | 15.0 | 11.8 | 0.79 | 1.48 | 14.7 | 6.1 | 0.69 | 7.6 |
| crowd1 | 250 (fast, relay) | 7 of 120 | 19.8 | 11.8 | 0.70 | 1.05 | 19.8 | 4.3 | 0.18 | 9.9 |
| crowd1 | 430 (fast) | 6 of 120 | 14.8 | 11.8 | 1.07 | 1.53 | 14.1 | 6.3 | 0.45 | 7.9 |
| crowd1 | 490 (fast, relay) | 5 of 120 | 19.4 | 11.8 | 0.56 | 1.10 | 19.4 | 4.5 | 0.24 | 10.9 |
| crowd1 | 358 (slow) | 4 of 120 | 12.7 | 11.1 | 0.59 | 1.15 | 6.6 | 2.72 | 0.06 | 3.9 |
| crowd2 | 401 (standard) | 9 of 120 | 15.8 | 12.8 | 0.30 | 0.65 | 15.6 | 3.5 | 0.05 | 4.3 |
| crowd2 | 250 (fast, relay) | 8 of 120 | 15.3 | 11.7 | 0.60 | 0.89 | 15.3 | 3.5 | 0.03 | 9.1 |
| crowd2 | 410 (fast) | 7 of 120 | 15.3 | 11.7 | 1.60 | 1.62 | 15.3 | 6.3 | 0.22 | 7.3 |
| crowd2 | 60 (fast, relay) | 6 of 120 | 15.2 | 11.7 | 0.61 | 0.94 | 15.2 | 3.6 | 0.07 | 6.9 |
| crowd2 | 366 (standard) | 6 of 120 | 14.9 | 12.8 | 0.23 | 0.56 | 14.7 | 3.0 | 0.06 | 5.2 |
| crowd3 | 430 (fast) | 9 of 120 | 16.4 | 11.7 | 1.46 | 1.80 | 16.3 | 7.4 | 0.52 | 3.9 |
| crowd3 | 290 (fast, relay) | 8 of 120 | 13.8 | 11.7 | 0.70 | 0.93 | 13.7 | 3.8 | 0.11 | 6.4 |
| crowd3 | 490 (fast, relay) | 7 of 120 | 14.3 | 11.7 | 0.46 | 0.81 | 14.3 | 3.3 | 0.10 | 7.1 |
| crowd3 | 230 (fast, relay) | 7 of 120 | 16.0 | 11.7 | 0.51 | 1.28 | 16.0 | 5.2 | 0.05 | 6.5 |
| crowd3 | 410 (fast) | 6 of 120 | 17.2 | 11.7 | 1.48 | 1.81 | 17.1 | 7.4 | 0.46 | 3.8 |
