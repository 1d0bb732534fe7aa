# All the tables of the run

As `table.py` printed them. [The entry](../sharded-rollups-and-relays.md) explains them.

## Phases

| phase | took, s | CPU, s | read, GB | limit by CPU | by bytes | times the limit | machines | 50% done | 90% done | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 31.3 | 590 | 0.21 | 11.4 | 0.02 | 2.75 | 130 | 17.2 | 19.2 | 27.2 |
| samples | 45.4 | 1262 | 170 | 24.3 | 18.7 | 1.87 | 130 | 45.4 | 45.4 | 45.4 |
| synopses | 186 | 5248 | 129 | 101 | 14.2 | 1.84 | 130 | 143 | 167 | 183 |
| choosing again | 690 | 19663 | 801 | 379 | 88.3 | 1.82 | 130 | 664 | 672 | 680 |
| steady to exact | 83.3 | 329 | 52.2 | 6.4 | 5.8 | 13.1 | 130 | 77.6 | 80.1 | 83.1 |
| crowd1 to ready | 46.9 | 936 | 96.4 | 18.1 | 10.6 | 2.60 | 130 | 41.5 | 44.0 | 45.0 |
| crowd1 to exact | 46.9 | 1097 | 131 | 21.2 | 14.4 | 2.22 | 130 | 41.0 | 44.0 | 44.5 |
| crowd2 to ready | 33.5 | 771 | 124 | 14.9 | 13.7 | 2.25 | 130 | 31.0 | 32.0 | 32.6 |
| crowd2 to exact | 38.2 | 929 | 161 | 17.9 | 17.7 | 2.13 | 130 | 31.5 | 35.0 | 36.5 |
| crowd3 to ready | 51.1 | 774 | 96.5 | 14.9 | 10.6 | 3.4 | 130 | 31.0 | 33.0 | 35.0 |
| crowd3 to exact | 51.1 | 1053 | 141 | 20.3 | 15.6 | 2.52 | 130 | 32.0 | 35.5 | 41.5 |
| crowd1_without to ready | 32.6 | 810 | 100.0 | 15.6 | 11.0 | 2.09 | 130 | 28.7 | 30.2 | 32.2 |
| crowd1_without to exact | 40.2 | 1019 | 137 | 19.7 | 15.1 | 2.05 | 130 | 29.7 | 38.2 | 38.7 |
| crowd1_again to ready | 40.9 | 838 | 95.8 | 16.2 | 10.6 | 2.53 | 130 | 33.8 | 38.8 | 39.3 |
| crowd1_again to exact | 40.9 | 1001 | 130 | 19.3 | 14.3 | 2.12 | 130 | 33.8 | 38.4 | 39.3 |

## Percent of workers' time, until 90% were done

| phase | machines | computing | cpu throttle | read throttle | fetching | no task | other lanes | merges | rollups | aborted | core: tasks | core: messages | core: network, rest | core: disk | core: stolen | sent, MB/s | disk read, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | all (130) | 29.1 | 32.4 | 0.00 | 0.00 | 38.5 | 0.00 | 0.00 | 0.00 | 0.00 | 23.0 | 3.1 | 5.6 | 0.54 | 3.8 | 0.03 | 78.7 |
| add | standard (25) | 46.9 | 17.0 | 0.00 | 0.00 | 36.1 | 0.00 | 0.00 | 0.00 | 0.00 | 37.7 | 3.5 | 6.4 | 0.91 | 3.8 | 0.04 | 132 |
| add | slow (46) | 23.1 | 39.0 | 0.00 | 0.00 | 37.9 | 0.00 | 0.00 | 0.00 | 0.00 | 18.4 | 2.57 | 4.4 | 0.39 | 4.6 | 0.03 | 38.6 |
| add | cheap (39) | 10.1 | 48.5 | 0.00 | 0.00 | 41.4 | 0.00 | 0.00 | 0.00 | 0.00 | 8.5 | 2.22 | 4.0 | 0.13 | 3.00 | 0.02 | 16.2 |
| add | relays (20) | 57.6 | 5.3 | 0.00 | 0.00 | 37.2 | 0.00 | 0.00 | 0.00 | 0.00 | 43.4 | 5.8 | 10.9 | 1.25 | 3.4 | 0.06 | 227 |
| samples | all (130) | 26.9 | 18.0 | 13.7 | 0.00 | 41.4 | 0.00 | 0.00 | 0.00 | 0.00 | 21.4 | 7.1 | 6.8 | 0.16 | 3.3 | 0.66 | 9.4 |
| samples | standard (25) | 42.8 | 11.1 | 8.3 | 0.00 | 37.9 | 0.00 | 0.00 | 0.00 | 0.00 | 34.3 | 10.2 | 8.0 | 0.23 | 4.5 | 1.16 | 15.1 |
| samples | slow (46) | 19.2 | 21.0 | 17.0 | 0.00 | 42.8 | 0.00 | 0.00 | 0.00 | 0.00 | 15.8 | 5.4 | 5.5 | 0.07 | 3.6 | 0.38 | 1.27 |
| samples | cheap (39) | 9.5 | 26.9 | 18.1 | 0.00 | 45.5 | 0.00 | 0.00 | 0.00 | 0.00 | 7.6 | 3.6 | 5.3 | 0.02 | 1.93 | 0.16 | 0.71 |
| samples | relays (20) | 58.6 | 2.66 | 4.1 | 0.00 | 34.6 | 0.00 | 0.00 | 0.00 | 0.00 | 45.0 | 13.8 | 11.4 | 0.54 | 4.1 | 1.63 | 37.9 |
| synopses | all (130) | 46.5 | 33.2 | 0.00 | 0.00 | 20.3 | 0.00 | 0.00 | 0.00 | 0.00 | 23.9 | 15.1 | 14.7 | 0.16 | 9.1 | 8.9 | 11.4 |
| synopses | standard (25) | 75.8 | 9.0 | 0.00 | 0.00 | 15.2 | 0.00 | 0.00 | 0.00 | 0.00 | 36.6 | 20.6 | 19.5 | 0.21 | 12.2 | 13.5 | 18.4 |
| synopses | slow (46) | 38.3 | 38.3 | 0.00 | 0.00 | 23.3 | 0.00 | 0.00 | 0.00 | 0.00 | 22.1 | 13.4 | 13.2 | 0.15 | 8.8 | 8.2 | 3.7 |
| synopses | cheap (39) | 17.3 | 58.1 | 0.00 | 0.00 | 24.6 | 0.00 | 0.00 | 0.00 | 0.00 | 11.3 | 9.1 | 9.6 | 0.07 | 5.6 | 3.9 | 0.65 |
| synopses | relays (20) | 85.9 | 2.99 | 0.00 | 0.00 | 11.1 | 0.00 | 0.00 | 0.00 | 0.00 | 36.4 | 23.9 | 22.4 | 0.28 | 12.4 | 14.7 | 41.3 |
| choosing again | all (130) | 33.3 | 31.4 | 0.18 | 0.00 | 35.1 | 0.00 | 0.00 | 0.00 | 0.00 | 22.3 | 8.7 | 10.7 | 0.33 | 7.9 | 3.4 | 11.1 |
| choosing again | standard (25) | 52.7 | 11.7 | 0.07 | 0.00 | 35.5 | 0.00 | 0.00 | 0.00 | 0.00 | 35.2 | 11.2 | 11.9 | 0.67 | 7.9 | 5.6 | 22.0 |
| choosing again | slow (46) | 27.3 | 37.4 | 0.17 | 0.00 | 35.1 | 0.00 | 0.00 | 0.00 | 0.00 | 19.3 | 7.2 | 9.9 | 0.19 | 8.5 | 2.80 | 6.6 |
| choosing again | cheap (39) | 12.7 | 51.2 | 0.33 | 0.00 | 35.7 | 0.00 | 0.00 | 0.00 | 0.00 | 9.6 | 5.4 | 8.5 | 0.08 | 6.5 | 1.43 | 2.23 |
| choosing again | relays (20) | 63.4 | 3.6 | 0.01 | 0.00 | 33.1 | 0.00 | 0.00 | 0.00 | 0.00 | 37.9 | 15.3 | 15.4 | 0.71 | 9.6 | 5.9 | 25.1 |
| steady to exact | all (130) | 4.6 | 2.21 | 4.1 | 0.44 | 88.6 | 0.00 | 0.32 | 0.33 | 0.09 | 3.1 | 3.3 | 7.6 | 0.17 | 5.2 | 0.19 | 7.7 |
| steady to exact | standard (25) | 6.3 | 0.81 | 3.1 | 0.64 | 89.1 | 0.00 | 0.42 | 0.49 | 0.02 | 4.7 | 2.89 | 7.4 | 0.25 | 4.0 | 0.19 | 11.2 |
| steady to exact | slow (46) | 3.7 | 2.35 | 4.5 | 0.29 | 89.2 | 0.00 | 0.27 | 0.18 | 0.05 | 2.43 | 2.62 | 7.2 | 0.12 | 6.4 | 0.13 | 6.2 |
| steady to exact | cheap (39) | 1.97 | 4.0 | 5.6 | 0.00 | 88.4 | 0.00 | 0.00 | 0.03 | 0.09 | 1.36 | 2.54 | 7.0 | 0.07 | 4.6 | 0.10 | 2.70 |
| steady to exact | relays (20) | 9.8 | 0.19 | 1.50 | 1.37 | 87.1 | 0.02 | 0.94 | 1.07 | 0.23 | 6.2 | 6.6 | 10.3 | 0.37 | 5.2 | 0.49 | 16.5 |
| crowd1 to ready | all (130) | 34.8 | 16.1 | 18.5 | 4.7 | 25.9 | 11.3 | 4.7 | 13.1 | 2.41 | 19.0 | 11.2 | 12.4 | 0.16 | 8.4 | 1.90 | 10.7 |
| crowd1 to ready | standard (25) | 58.3 | 6.4 | 13.9 | 8.3 | 13.1 | 12.3 | 4.7 | 16.3 | 3.4 | 33.0 | 13.2 | 14.4 | 0.30 | 10.1 | 2.54 | 14.7 |
| crowd1 to ready | slow (46) | 25.6 | 18.9 | 22.0 | 5.0 | 28.5 | 11.6 | 3.8 | 13.0 | 1.36 | 15.6 | 9.5 | 10.7 | 0.12 | 8.1 | 1.32 | 5.7 |
| crowd1 to ready | cheap (39) | 12.2 | 26.8 | 24.5 | 0.00 | 36.5 | 11.8 | 2.68 | 11.2 | 2.12 | 7.7 | 7.0 | 8.9 | 0.06 | 6.7 | 0.73 | 1.83 |
| crowd1 to ready | relays (20) | 71.0 | 0.94 | 4.5 | 8.6 | 15.0 | 8.1 | 10.6 | 13.0 | 4.2 | 31.1 | 20.8 | 20.9 | 0.26 | 10.2 | 4.7 | 34.3 |
| crowd1 to exact | all (130) | 34.8 | 16.1 | 18.5 | 4.7 | 25.9 | 0.00 | 4.7 | 13.1 | 2.41 | 19.0 | 11.2 | 12.4 | 0.16 | 8.4 | 1.90 | 10.7 |
| crowd1 to exact | standard (25) | 58.3 | 6.4 | 13.9 | 8.3 | 13.1 | 0.00 | 4.7 | 16.3 | 3.4 | 33.0 | 13.2 | 14.4 | 0.30 | 10.1 | 2.54 | 14.7 |
| crowd1 to exact | slow (46) | 25.6 | 18.9 | 22.0 | 5.0 | 28.5 | 0.00 | 3.8 | 13.0 | 1.36 | 15.6 | 9.5 | 10.7 | 0.12 | 8.1 | 1.32 | 5.7 |
| crowd1 to exact | cheap (39) | 12.2 | 26.8 | 24.5 | 0.00 | 36.5 | 0.00 | 2.68 | 11.2 | 2.12 | 7.7 | 7.0 | 8.9 | 0.06 | 6.7 | 0.73 | 1.83 |
| crowd1 to exact | relays (20) | 71.0 | 0.94 | 4.5 | 8.6 | 15.0 | 0.03 | 10.6 | 13.0 | 4.2 | 31.1 | 20.8 | 20.9 | 0.26 | 10.2 | 4.7 | 34.3 |
| crowd2 to ready | all (130) | 38.7 | 21.0 | 32.2 | 1.62 | 6.4 | 14.3 | 3.2 | 7.8 | 1.24 | 21.8 | 10.5 | 12.2 | 0.16 | 8.6 | 1.57 | 13.2 |
| crowd2 to ready | standard (25) | 60.2 | 4.4 | 29.4 | 1.80 | 4.2 | 16.6 | 4.6 | 11.1 | 1.08 | 35.6 | 12.2 | 13.5 | 0.30 | 9.0 | 1.95 | 16.5 |
| crowd2 to ready | slow (46) | 30.9 | 21.3 | 39.5 | 0.67 | 7.6 | 16.6 | 1.45 | 8.0 | 0.63 | 19.4 | 8.2 | 10.2 | 0.07 | 9.4 | 1.14 | 2.94 |
| crowd2 to ready | cheap (39) | 16.5 | 41.9 | 37.7 | 0.00 | 3.8 | 12.6 | 1.18 | 6.6 | 1.18 | 11.4 | 6.5 | 8.8 | 0.04 | 6.5 | 0.75 | 1.08 |
| crowd2 to ready | relays (20) | 73.2 | 0.38 | 8.2 | 6.7 | 11.5 | 9.9 | 9.2 | 5.7 | 2.98 | 30.6 | 21.4 | 21.3 | 0.41 | 10.5 | 3.7 | 56.5 |
| crowd2 to exact | all (130) | 36.0 | 19.7 | 30.2 | 2.02 | 12.0 | 0.00 | 3.4 | 7.2 | 1.16 | 20.4 | 10.1 | 12.0 | 0.16 | 8.6 | 1.52 | 12.1 |
| crowd2 to exact | standard (25) | 56.3 | 4.2 | 27.4 | 2.62 | 9.5 | 0.00 | 4.7 | 10.1 | 0.99 | 33.4 | 11.8 | 13.3 | 0.29 | 8.9 | 1.90 | 15.1 |
| crowd2 to exact | slow (46) | 28.5 | 19.8 | 36.5 | 1.00 | 14.2 | 0.00 | 1.80 | 7.4 | 0.58 | 17.9 | 7.9 | 10.2 | 0.08 | 9.3 | 1.11 | 2.69 |
| crowd2 to exact | cheap (39) | 15.3 | 39.7 | 36.3 | 0.00 | 8.6 | 0.00 | 1.32 | 6.0 | 1.08 | 10.6 | 6.2 | 8.8 | 0.04 | 6.6 | 0.71 | 0.99 |
| crowd2 to exact | relays (20) | 68.4 | 0.37 | 7.5 | 7.5 | 16.2 | 0.03 | 9.7 | 5.2 | 2.85 | 28.7 | 20.7 | 20.8 | 0.39 | 10.4 | 3.6 | 51.8 |
| crowd3 to ready | all (130) | 47.8 | 22.8 | 21.2 | 4.4 | 3.8 | 21.5 | 9.0 | 8.5 | 1.75 | 23.4 | 14.7 | 14.5 | 0.14 | 8.6 | 3.5 | 11.5 |
| crowd3 to ready | standard (25) | 77.3 | 4.6 | 15.8 | 1.04 | 1.31 | 24.7 | 10.7 | 11.7 | 1.45 | 38.3 | 17.1 | 17.6 | 0.26 | 9.9 | 5.1 | 18.3 |
| crowd3 to ready | slow (46) | 39.5 | 24.3 | 26.3 | 7.0 | 2.97 | 20.7 | 8.5 | 7.4 | 1.10 | 21.5 | 13.0 | 12.5 | 0.06 | 9.0 | 3.2 | 2.31 |
| crowd3 to ready | cheap (39) | 19.3 | 44.2 | 27.7 | 1.33 | 7.4 | 21.4 | 5.7 | 7.2 | 1.61 | 11.9 | 9.8 | 10.0 | 0.04 | 6.5 | 2.02 | 0.82 |
| crowd3 to ready | relays (20) | 85.8 | 0.40 | 3.6 | 8.7 | 1.51 | 19.3 | 14.6 | 9.5 | 3.9 | 31.8 | 25.4 | 23.9 | 0.34 | 10.5 | 5.4 | 45.2 |
| crowd3 to exact | all (130) | 45.5 | 21.8 | 19.8 | 9.2 | 3.7 | 0.00 | 9.2 | 7.9 | 1.66 | 22.5 | 14.3 | 14.2 | 0.14 | 8.6 | 3.4 | 10.8 |
| crowd3 to exact | standard (25) | 74.2 | 4.4 | 14.9 | 5.3 | 1.24 | 0.00 | 10.4 | 10.9 | 1.35 | 37.4 | 16.5 | 16.8 | 0.26 | 9.8 | 4.9 | 17.1 |
| crowd3 to exact | slow (46) | 37.1 | 23.1 | 24.4 | 12.4 | 2.93 | 0.00 | 8.5 | 6.8 | 1.02 | 20.3 | 12.5 | 12.5 | 0.07 | 9.0 | 3.1 | 2.15 |
| crowd3 to exact | cheap (39) | 18.2 | 42.5 | 25.8 | 6.2 | 7.2 | 0.00 | 6.3 | 6.7 | 1.50 | 11.2 | 9.5 | 10.0 | 0.05 | 6.4 | 1.93 | 0.77 |
| crowd3 to exact | relays (20) | 82.2 | 0.39 | 3.4 | 12.7 | 1.43 | 0.00 | 14.9 | 8.8 | 3.8 | 30.8 | 24.7 | 23.3 | 0.34 | 10.6 | 5.3 | 42.4 |
| crowd1_without to ready | all (130) | 43.8 | 20.8 | 28.2 | 0.73 | 6.4 | 15.8 | 3.9 | 13.5 | 2.87 | 24.1 | 10.9 | 13.9 | 0.28 | 7.3 | 1.67 | 30.6 |
| crowd1_without to ready | standard (25) | 71.7 | 6.7 | 19.0 | 0.65 | 1.92 | 17.4 | 2.57 | 16.8 | 2.30 | 41.7 | 11.7 | 17.4 | 0.63 | 7.3 | 2.36 | 63.3 |
| crowd1_without to ready | slow (46) | 33.5 | 24.4 | 35.0 | 0.79 | 6.3 | 17.1 | 4.2 | 14.0 | 2.00 | 20.8 | 9.5 | 11.0 | 0.12 | 7.4 | 1.34 | 7.0 |
| crowd1_without to ready | cheap (39) | 15.8 | 35.7 | 37.8 | 0.02 | 10.6 | 16.7 | 2.82 | 12.8 | 2.48 | 10.4 | 7.2 | 8.9 | 0.04 | 6.2 | 0.75 | 1.52 |
| crowd1_without to ready | relays (20) | 87.2 | 0.96 | 5.6 | 2.09 | 4.1 | 9.1 | 7.1 | 9.3 | 6.4 | 36.3 | 20.1 | 26.1 | 0.67 | 9.1 | 3.4 | 101 |
| crowd1_without to exact | all (130) | 36.5 | 16.9 | 22.9 | 1.67 | 22.1 | 0.00 | 4.5 | 10.6 | 2.33 | 20.3 | 10.4 | 13.1 | 0.24 | 7.2 | 1.70 | 24.6 |
| crowd1_without to exact | standard (25) | 60.0 | 6.1 | 16.0 | 2.77 | 15.1 | 0.00 | 4.8 | 13.3 | 1.82 | 35.8 | 11.3 | 15.8 | 0.53 | 7.6 | 2.40 | 50.6 |
| crowd1_without to exact | slow (46) | 26.9 | 19.8 | 28.0 | 0.74 | 24.5 | 0.00 | 3.7 | 11.1 | 1.58 | 16.8 | 8.8 | 10.5 | 0.11 | 7.3 | 1.36 | 5.6 |
| crowd1_without to exact | cheap (39) | 12.7 | 28.7 | 30.6 | 0.01 | 28.0 | 0.00 | 2.23 | 10.1 | 2.13 | 8.3 | 6.8 | 8.7 | 0.05 | 5.8 | 0.79 | 1.20 |
| crowd1_without to exact | relays (20) | 75.3 | 0.95 | 4.5 | 5.7 | 13.6 | 0.02 | 10.2 | 7.4 | 5.1 | 32.5 | 19.6 | 24.1 | 0.57 | 9.0 | 3.4 | 81.3 |
| crowd1_again to ready | all (130) | 34.6 | 17.2 | 21.0 | 4.5 | 22.7 | 12.5 | 4.8 | 10.0 | 1.74 | 19.7 | 11.0 | 12.4 | 0.15 | 8.1 | 1.54 | 11.1 |
| crowd1_again to ready | standard (25) | 52.6 | 4.9 | 16.2 | 8.6 | 17.6 | 13.2 | 4.9 | 13.3 | 1.18 | 32.4 | 12.3 | 13.8 | 0.27 | 7.9 | 1.97 | 17.7 |
| crowd1_again to ready | slow (46) | 27.2 | 21.9 | 25.4 | 4.0 | 21.5 | 13.3 | 5.3 | 9.0 | 0.93 | 17.3 | 9.7 | 10.6 | 0.07 | 7.5 | 1.30 | 2.61 |
| crowd1_again to ready | cheap (39) | 12.5 | 28.0 | 27.2 | 0.42 | 31.9 | 12.7 | 2.57 | 8.9 | 2.20 | 8.0 | 7.1 | 9.0 | 0.04 | 7.9 | 0.74 | 0.84 |
| crowd1_again to ready | relays (20) | 72.3 | 0.59 | 4.9 | 8.4 | 13.8 | 9.2 | 7.6 | 10.5 | 3.4 | 32.4 | 20.1 | 21.2 | 0.38 | 10.0 | 3.1 | 42.7 |
| crowd1_again to exact | all (130) | 34.8 | 17.3 | 21.3 | 4.4 | 22.2 | 0.00 | 4.5 | 10.1 | 1.76 | 19.8 | 11.0 | 12.4 | 0.15 | 8.1 | 1.53 | 11.3 |
| crowd1_again to exact | standard (25) | 52.8 | 4.8 | 16.4 | 8.4 | 17.5 | 0.00 | 4.4 | 13.4 | 1.19 | 32.5 | 12.2 | 13.9 | 0.27 | 7.8 | 1.96 | 17.9 |
| crowd1_again to exact | slow (46) | 27.3 | 21.9 | 25.7 | 4.0 | 21.1 | 0.00 | 4.9 | 9.1 | 0.94 | 17.3 | 9.7 | 10.7 | 0.06 | 7.4 | 1.29 | 2.64 |
| crowd1_again to exact | cheap (39) | 12.7 | 28.4 | 27.5 | 0.42 | 31.0 | 0.00 | 2.61 | 9.0 | 2.23 | 8.1 | 7.1 | 9.0 | 0.04 | 7.9 | 0.74 | 0.85 |
| crowd1_again to exact | relays (20) | 72.8 | 0.57 | 4.9 | 8.1 | 13.6 | 0.01 | 7.2 | 10.6 | 3.4 | 32.6 | 20.1 | 21.2 | 0.38 | 10.0 | 3.1 | 43.3 |

## Why the last were last

| phase | the last tenth | relays | time × | bytes × | CPU × | computing a byte × | busy, % of its time | all busy, p50 | all busy, max | the last | lost meanwhile |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 7 fast, 4 standard, 2 slow | 8 | 1.10 | 0.38 | 1.10 | 2.57 | 70.9 | 11.9 | 20.2 | 70 (fast), busy 20.2 s | 0 |
| samples | 10 fast, 3 standard | 11 | 1.01 | 1.00 | 1.01 | 1.05 | 66.8 | 26.2 | 31.9 | 110 (fast), busy 31.9 s | 0 |
| synopses | 6 standard, 6 fast, 1 cheap | 7 | 1.08 | 0.92 | 1.04 | 1.22 | 93.2 | 131 | 174 | 81 (standard), busy 173.9 s | 0 |
| choosing again | 11 slow, 2 cheap | 0 | 1.06 | 0.86 | 1.06 | 1.35 | 68.7 | 436 | 549 | 28 (cheap), busy 548.6 s | 0 |
| steady to exact | 5 fast, 4 standard, 3 slow, 1 cheap | 6 | 1.02 | 1.04 | 1.00 | 0.96 | 11.5 | 8.8 | 13.2 | 10 (fast), busy 13.2 s | 0 |
| crowd1 to ready | 9 slow, 3 fast, 1 standard | 4 | 1.01 | 1.00 | 0.95 | 1.07 | 56.1 | 24.6 | 37.1 | 64 (slow), busy 22.9 s | 0 |
| crowd1 to exact | 10 slow, 2 fast, 1 standard | 3 | 1.01 | 1.03 | 1.01 | 0.99 | 68.4 | 29.9 | 42.1 | 10 (fast), busy 36.3 s | 0 |
| crowd2 to ready | 6 slow, 5 cheap, 2 standard | 0 | 1.00 | 1.04 | 1.00 | 0.91 | 82.7 | 24.5 | 30.7 | 98 (slow), busy 23.3 s | 0 |
| crowd2 to exact | 6 cheap, 4 fast, 3 standard | 4 | 1.12 | 1.05 | 1.23 | 1.17 | 99.3 | 30.2 | 36.3 | 110 (fast), busy 28.3 s | 0 |
| crowd3 to ready | 5 slow, 5 cheap, 2 fast, 1 standard | 3 | 1.06 | 0.92 | 1.04 | 1.56 | 72.0 | 23.2 | 29.8 | 30 (fast), busy 29.8 s | 0 |
| crowd3 to exact | 5 standard, 5 fast, 2 slow, 1 cheap | 5 | 1.09 | 0.97 | 1.08 | 1.26 | 100 | 30.9 | 40.1 | 110 (fast), busy 36.8 s | 0 |
| crowd1_without to ready | 5 slow, 4 fast, 3 cheap, 1 standard | 4 | 1.09 | 0.91 | 1.09 | 1.38 | 79.7 | 23.3 | 31.6 | 13 (cheap), busy 25.4 s | 0 |
| crowd1_without to exact | 8 fast, 5 standard | 9 | 1.06 | 1.00 | 1.06 | 1.00 | 86.4 | 28.9 | 37.3 | 110 (fast), busy 35.4 s | 0 |
| crowd1_again to ready | 9 slow, 2 fast, 2 standard | 2 | 0.99 | 1.01 | 1.02 | 0.99 | 62.8 | 23.3 | 33.1 | 104 (slow), busy 27.7 s | 0 |
| crowd1_again to exact | 11 slow, 1 standard, 1 fast | 1 | 0.99 | 1.00 | 1.00 | 0.99 | 73.7 | 28.2 | 37.5 | 104 (slow), busy 32.9 s | 0 |

## Coordinators and the client: percent of a core, mean/peak

| phase | host | machine | etcd | front | gateway | planner | planner executors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| add | node0 | 9/11 | 11/14 | 34/48 | 0/3 1/3 1/2 | 1/3 1/5 1/3 1/3 | 0/0 0/1 0/0 0/1 |
| add | node1 | 5/7 | 9/11 | 8/11 | 0/1 0/1 0/1 | 1/2 1/2 1/2 1/2 | 0/0 0/0 0/0 0/1 |
| add | node2 | 3/5 | 7/9 | 6/8 | 0/1 0/1 0/1 | 1/2 1/2 1/2 1/2 | 0/0 0/1 0/0 0/0 |
| add | client | 1/2 |  | 0/1 |  |  |  |
| samples | node0 | 7/15 | 14/20 | 11/42 | 0/2 0/2 1/7 | 1/17 2/21 2/21 1/18 | 0/2 0/4 1/14 0/4 |
| samples | node1 | 7/23 | 12/16 | 11/23 | 0/2 0/2 0/1 | 2/31 2/29 2/26 2/32 | 1/8 0/5 0/5 0/6 |
| samples | node2 | 7/20 | 9/12 | 19/44 | 0/1 0/1 0/1 | 1/24 1/19 1/19 1/23 | 0/4 0/2 0/5 0/6 |
| samples | client | 1/5 |  | 1/2 |  |  |  |
| synopses | node0 | 7/11 | 13/20 | 13/27 | 0/2 0/2 0/3 | 1/6 1/6 1/4 1/6 | 0/1 0/4 0/3 0/3 |
| synopses | node1 | 7/12 | 11/16 | 13/32 | 0/2 0/1 0/1 | 1/4 1/4 1/5 1/4 | 0/1 0/1 0/2 0/2 |
| synopses | node2 | 9/18 | 12/21 | 26/67 | 0/2 0/2 0/2 | 1/5 1/5 1/5 1/4 | 0/4 0/3 0/1 0/2 |
| synopses | client | 1/12 |  | 0/2 |  |  |  |
| choosing again | node0 | 8/24 | 12/24 | 24/74 | 0/3 0/3 0/2 | 1/18 1/20 1/21 1/20 | 0/10 0/10 0/11 0/11 |
| choosing again | node1 | 10/35 | 14/27 | 26/110 | 0/2 0/2 0/3 | 1/23 1/23 1/22 1/26 | 0/16 0/13 0/13 0/13 |
| choosing again | node2 | 5/20 | 9/23 | 10/41 | 0/2 0/2 0/2 | 1/16 1/14 1/15 1/14 | 0/9 0/8 0/7 0/10 |
| choosing again | client | 1/9 |  | 0/11 |  |  |  |
| steady to exact | node0 | 6/12 | 12/22 | 11/29 | 1/6 1/7 1/4 | 1/9 1/2 3/9 1/10 | 1/6 0/1 1/9 0/7 |
| steady to exact | node1 | 8/16 | 12/20 | 12/29 | 1/6 1/4 1/3 | 3/16 2/14 1/2 1/3 | 1/9 1/12 0/1 0/4 |
| steady to exact | node2 | 5/10 | 10/14 | 9/19 | 1/3 1/8 1/3 | 1/6 1/3 1/2 2/12 | 0/5 0/2 0/1 1/8 |
| steady to exact | client | 3/10 |  | 0/2 |  |  |  |
| crowd1 to ready | node0 | 13/49 | 19/40 | 20/62 | 2/43 3/44 2/37 | 6/34 7/28 6/35 6/39 | 4/44 4/61 4/64 4/56 |
| crowd1 to ready | node1 | 19/88 | 19/35 | 23/59 | 2/43 3/43 3/44 | 9/43 15/63 10/46 7/38 | 6/87 10/105 6/98 4/63 |
| crowd1 to ready | node2 | 17/86 | 18/35 | 21/58 | 3/39 2/41 3/41 | 9/45 8/45 8/41 7/40 | 4/77 5/85 6/80 4/74 |
| crowd1 to ready | client | 7/57 |  | 1/30 |  |  |  |
| crowd1 to exact | node0 | 13/49 | 19/40 | 20/62 | 2/43 3/44 2/37 | 6/34 7/28 6/35 6/39 | 4/44 4/61 4/64 4/56 |
| crowd1 to exact | node1 | 19/88 | 19/35 | 23/59 | 2/43 3/43 3/44 | 9/43 15/63 10/46 7/38 | 6/87 10/105 6/98 4/63 |
| crowd1 to exact | node2 | 17/86 | 18/35 | 21/58 | 3/39 2/41 3/41 | 9/45 8/45 8/41 7/40 | 4/77 5/85 6/80 4/74 |
| crowd1 to exact | client | 7/57 |  | 1/30 |  |  |  |
| crowd2 to ready | node0 | 14/49 | 20/31 | 21/47 | 3/34 3/30 3/29 | 8/30 8/31 8/35 6/27 | 5/53 5/62 5/38 4/45 |
| crowd2 to ready | node1 | 22/75 | 22/32 | 27/63 | 3/33 4/33 4/34 | 11/48 9/31 11/42 12/37 | 6/83 4/57 6/69 6/59 |
| crowd2 to ready | node2 | 20/76 | 20/29 | 24/58 | 3/29 3/32 4/33 | 10/38 10/40 9/47 8/38 | 5/54 5/68 5/69 4/61 |
| crowd2 to ready | client | 10/51 |  | 0/1 |  |  |  |
| crowd2 to exact | node0 | 14/49 | 19/31 | 20/47 | 3/34 3/30 3/29 | 7/30 7/31 8/35 6/27 | 5/53 5/62 5/38 3/45 |
| crowd2 to exact | node1 | 21/75 | 22/32 | 26/63 | 3/33 4/33 4/34 | 10/48 8/31 11/42 11/37 | 5/83 4/57 5/69 6/59 |
| crowd2 to exact | node2 | 19/76 | 19/29 | 23/58 | 3/29 3/32 4/33 | 10/38 10/40 9/47 8/38 | 5/54 5/68 5/69 4/61 |
| crowd2 to exact | client | 9/51 |  | 0/1 |  |  |  |
| crowd3 to ready | node0 | 16/42 | 21/46 | 32/82 | 3/32 3/31 3/25 | 8/25 11/29 8/28 9/34 | 4/43 7/40 5/41 5/39 |
| crowd3 to ready | node1 | 27/71 | 22/33 | 44/99 | 5/34 4/37 4/42 | 14/47 13/41 10/37 13/43 | 7/81 7/60 6/57 6/66 |
| crowd3 to ready | node2 | 22/72 | 20/30 | 36/79 | 3/29 3/33 3/34 | 8/42 9/35 12/45 8/44 | 4/69 5/49 6/64 5/60 |
| crowd3 to ready | client | 9/42 |  | 0/1 |  |  |  |
| crowd3 to exact | node0 | 16/42 | 21/46 | 33/82 | 3/32 3/31 3/25 | 7/25 10/29 8/28 9/34 | 4/43 6/40 4/41 4/39 |
| crowd3 to exact | node1 | 27/71 | 22/33 | 47/99 | 5/34 4/37 4/42 | 13/47 12/41 10/37 12/43 | 7/81 7/60 5/57 6/66 |
| crowd3 to exact | node2 | 22/72 | 19/30 | 38/79 | 3/29 3/33 3/34 | 8/42 9/35 12/45 8/44 | 4/69 4/49 6/64 4/60 |
| crowd3 to exact | client | 9/42 |  | 0/1 |  |  |  |
| crowd1_without to ready | node0 | 18/58 | 23/36 | 29/59 | 4/39 4/34 3/34 | 10/36 11/33 9/36 8/31 | 8/58 8/67 7/56 7/56 |
| crowd1_without to ready | node1 | 19/84 | 22/36 | 24/70 | 4/37 3/37 4/35 | 10/47 10/45 9/52 11/45 | 6/83 6/73 6/78 7/88 |
| crowd1_without to ready | node2 | 16/86 | 17/31 | 17/55 | 3/28 3/32 3/30 | 7/43 10/42 9/44 9/50 | 4/68 9/102 5/66 7/85 |
| crowd1_without to ready | client | 9/54 |  | 0/2 |  |  |  |
| crowd1_without to exact | node0 | 16/58 | 22/36 | 27/59 | 4/39 3/34 3/34 | 8/36 9/33 8/36 7/31 | 6/58 7/67 6/56 6/56 |
| crowd1_without to exact | node1 | 17/84 | 21/36 | 22/70 | 3/37 3/37 3/35 | 9/47 9/45 8/52 9/45 | 5/83 5/73 5/78 6/88 |
| crowd1_without to exact | node2 | 15/86 | 17/31 | 16/55 | 2/28 2/32 3/30 | 6/43 8/42 8/44 8/50 | 3/68 7/102 5/66 6/85 |
| crowd1_without to exact | client | 9/54 |  | 1/26 |  |  |  |
| crowd1_again to ready | node0 | 14/69 | 17/43 | 18/72 | 2/38 2/42 2/36 | 6/27 5/33 7/28 8/31 | 4/52 3/67 4/56 8/96 |
| crowd1_again to ready | node1 | 20/81 | 23/42 | 25/72 | 3/42 4/46 3/49 | 9/51 7/44 10/43 10/51 | 6/84 5/71 5/72 6/73 |
| crowd1_again to ready | node2 | 10/80 | 14/30 | 13/49 | 2/39 2/27 2/34 | 4/34 6/37 4/35 5/41 | 3/72 3/71 3/71 3/76 |
| crowd1_again to ready | client | 8/63 |  | 1/15 |  |  |  |
| crowd1_again to exact | node0 | 14/69 | 17/43 | 18/72 | 2/38 2/42 2/36 | 6/27 5/33 7/28 8/31 | 4/52 3/67 4/56 8/96 |
| crowd1_again to exact | node1 | 20/81 | 23/42 | 25/72 | 3/42 4/46 3/49 | 9/51 7/44 10/43 10/51 | 6/84 5/71 5/72 6/73 |
| crowd1_again to exact | node2 | 10/80 | 14/30 | 13/49 | 2/39 2/27 2/34 | 4/34 6/37 4/35 5/41 | 3/72 3/71 3/71 3/76 |
| crowd1_again to exact | client | 8/63 |  | 1/15 |  |  |  |

## Requests

| load | path | jobs | ready p50 | ready p95 | ready p99 | ready p100 | exact p50 | exact p99 | exact p100 | pool s to ready | of the cheapest 95% | to exact | ready early | failed | checked | wrong | held | bounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | 150 | 0.27 | 1.03 | 2.18 | 4.3 | 0.28 | 4.3 | 4.3 | 6.2 | 2.87 | 9.0 | 10 | 0 | 9 | 0 | 68 | 70 |
| steady | files | 32 | 0.26 | 0.50 | 0.63 | 0.63 | 0.26 | 0.63 | 0.63 | 0.23 | 0.19 | 0.23 | 0 | 0 | 0 | 0 | 0 | 0 |
| steady | pruned | 4 | 0.14 | 0.16 | 0.16 | 0.16 | 0.14 | 0.16 | 0.16 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| steady | rollups | 72 | 0.21 | 0.53 | 1.08 | 1.08 | 0.21 | 1.08 | 1.08 | 0.45 | 0.32 | 0.45 | 0 | 0 | 7 | 0 | 0 | 0 |
| steady | shards | 42 | 0.48 | 1.25 | 4.3 | 4.3 | 0.69 | 4.3 | 4.3 | 5.5 | 3.7 | 8.3 | 10 | 0 | 2 | 0 | 68 | 70 |
| crowd1 | all | 600 | 6.6 | 20.0 | 29.2 | 46.9 | 6.6 | 40.8 | 46.9 | 28.7 | 10.9 | 33.2 | 29 | 0 | 18 | 0 | 646 | 654 |
| crowd1 | files | 93 | 6.7 | 8.9 | 16.9 | 16.9 | 6.7 | 16.9 | 16.9 | 0.91 | 0.72 | 0.91 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd1 | pruned | 41 | 1.92 | 3.0 | 3.5 | 3.5 | 1.92 | 3.5 | 3.5 | 0.00 | 0.00 | 0.00 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1 | rollups | 338 | 5.7 | 11.6 | 13.8 | 25.0 | 5.7 | 14.2 | 25.1 | 6.0 | 2.29 | 6.0 | 1 | 0 | 9 | 0 | 1 | 1 |
| crowd1 | shards | 128 | 15.3 | 28.2 | 45.3 | 46.9 | 18.3 | 45.3 | 46.9 | 21.8 | 12.0 | 26.3 | 28 | 0 | 2 | 0 | 645 | 653 |
| crowd2 | all | 600 | 5.4 | 21.7 | 30.9 | 33.5 | 5.5 | 37.4 | 38.2 | 24.4 | 11.9 | 29.2 | 37 | 0 | 2 | 0 | 1370 | 1396 |
| crowd2 | files | 107 | 5.5 | 8.3 | 14.8 | 16.7 | 5.5 | 14.8 | 16.7 | 1.33 | 0.91 | 1.33 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd2 | pruned | 44 | 2.34 | 3.0 | 3.4 | 3.4 | 2.34 | 3.4 | 3.4 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd2 | rollups | 288 | 4.7 | 8.3 | 13.2 | 13.8 | 4.7 | 13.2 | 13.8 | 1.74 | 0.81 | 1.74 | 0 | 0 | 2 | 0 | 0 | 0 |
| crowd2 | shards | 161 | 13.9 | 28.1 | 33.2 | 33.5 | 19.8 | 37.6 | 38.2 | 21.3 | 14.5 | 26.1 | 37 | 0 | 0 | 0 | 1370 | 1396 |
| crowd3 | all | 600 | 5.2 | 20.1 | 25.4 | 51.1 | 5.3 | 42.6 | 51.1 | 23.8 | 10.7 | 32.0 | 52 | 0 | 0 | 0 | 1184 | 1238 |
| crowd3 | files | 112 | 5.3 | 7.8 | 9.6 | 11.0 | 5.3 | 9.6 | 11.0 | 0.91 | 0.76 | 0.91 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd3 | pruned | 45 | 2.09 | 3.0 | 3.3 | 3.3 | 2.09 | 3.3 | 3.3 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd3 | rollups | 266 | 4.3 | 8.0 | 17.0 | 19.1 | 4.3 | 17.0 | 19.1 | 2.99 | 0.88 | 2.99 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd3 | shards | 177 | 12.2 | 21.9 | 47.9 | 51.1 | 19.5 | 47.9 | 51.1 | 19.9 | 12.2 | 28.1 | 52 | 0 | 0 | 0 | 1184 | 1238 |
| crowd1_without | all | 600 | 4.6 | 18.2 | 28.2 | 32.6 | 4.6 | 36.9 | 40.2 | 24.9 | 9.0 | 30.8 | 37 | 0 | 18 | 0 | 918 | 940 |
| crowd1_without | files | 93 | 4.5 | 6.0 | 10.4 | 10.4 | 4.5 | 10.4 | 10.4 | 1.07 | 0.70 | 1.07 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd1_without | pruned | 41 | 1.98 | 3.9 | 4.6 | 4.6 | 1.98 | 4.6 | 4.6 | 0.00 | 0.00 | 0.00 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1_without | rollups | 338 | 3.8 | 7.4 | 9.3 | 22.7 | 3.8 | 9.3 | 22.7 | 3.6 | 1.25 | 3.6 | 0 | 0 | 9 | 0 | 0 | 0 |
| crowd1_without | shards | 128 | 12.3 | 26.9 | 32.4 | 32.6 | 17.6 | 38.7 | 40.2 | 20.2 | 11.2 | 26.0 | 37 | 0 | 2 | 0 | 918 | 940 |
| crowd1_again | all | 600 | 4.3 | 16.4 | 25.9 | 40.9 | 4.3 | 37.5 | 40.9 | 25.3 | 8.1 | 29.7 | 31 | 0 | 18 | 0 | 671 | 691 |
| crowd1_again | files | 93 | 4.6 | 5.8 | 8.9 | 8.9 | 4.6 | 8.9 | 8.9 | 0.83 | 0.65 | 0.83 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd1_again | pruned | 41 | 1.48 | 2.40 | 2.78 | 2.78 | 1.48 | 2.78 | 2.78 | 0.00 | 0.00 | 0.00 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1_again | rollups | 338 | 3.4 | 7.0 | 8.7 | 20.1 | 3.4 | 8.7 | 20.1 | 4.1 | 1.15 | 4.1 | 0 | 0 | 9 | 0 | 0 | 0 |
| crowd1_again | shards | 128 | 10.8 | 25.2 | 35.5 | 40.9 | 14.5 | 39.5 | 40.9 | 20.3 | 10.3 | 24.8 | 31 | 0 | 2 | 0 | 671 | 691 |

## Where the wait until ready went

| load | path | band | jobs | ready | arrival | submit | compile | planner | network | relay | queue | worker | late | merge queue | merge | executor | commit | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | all | p40-60 | 30 | 0.27 | 0.04 | 0.00 | 0.04 | 0.00 | 0.02 | 0.01 | 0.01 | 0.09 | 0.00 | 0.00 | 0.00 | 0.02 | 0.03 | 0.01 |
| steady | all | p92-98 | 9 | 1.01 | 0.05 | 0.00 | 0.04 | 0.11 | 0.05 | 0.12 | 0.10 | 0.40 | 0.04 | 0.01 | 0.02 | 0.04 | 0.03 | 0.01 |
| steady | all | slowest 1% | 2 | 3.2 | 0.07 | 0.00 | 0.03 | 0.05 | 0.16 | 0.21 | 1.03 | 0.46 | 0.09 | 0.47 | 0.40 | 0.03 | 0.05 | 0.17 |
| steady | files | p40-60 | 7 | 0.26 | 0.04 | 0.00 | 0.04 | 0.01 | 0.02 | 0.00 | 0.00 | 0.11 | 0.00 | 0.00 | 0.00 | 0.01 | 0.03 | 0.01 |
| steady | files | slowest 1% | 1 | 0.63 | 0.03 | 0.00 | 0.08 | 0.01 | 0.03 | 0.00 | 0.08 | 0.36 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 |
| steady | pruned | p40-60 | 1 | 0.10 | 0.03 | 0.00 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 |
| steady | pruned | slowest 1% | 1 | 0.16 | 0.07 | 0.01 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 | 0.03 | 0.01 |
| steady | rollups | p40-60 | 15 | 0.21 | 0.04 | 0.00 | 0.03 | 0.00 | 0.03 | 0.00 | 0.00 | 0.05 | 0.00 | 0.00 | 0.00 | 0.01 | 0.03 | 0.01 |
| steady | rollups | slowest 1% | 1 | 1.08 | 0.04 | 0.00 | 0.03 | 0.26 | 0.07 | 0.00 | 0.05 | 0.55 | 0.00 | 0.00 | 0.00 | 0.01 | 0.05 | 0.01 |
| steady | shards | p40-60 | 9 | 0.49 | 0.03 | 0.00 | 0.04 | 0.01 | 0.03 | 0.05 | 0.07 | 0.15 | 0.00 | 0.01 | 0.03 | 0.02 | 0.03 | 0.01 |
| steady | shards | slowest 1% | 1 | 4.3 | 0.08 | 0.00 | 0.01 | 0.02 | 0.08 | 0.01 | 1.77 | 0.53 | 0.00 | 0.78 | 0.69 | 0.00 | 0.06 | 0.26 |
| crowd1 | all | p40-60 | 120 | 6.6 | 1.15 | 0.27 | 0.19 | 0.80 | 0.25 | 0.00 | 3.6 | 0.17 | 0.03 | 0.00 | 0.00 | 0.01 | 0.05 | 0.01 |
| crowd1 | all | p92-98 | 36 | 20.4 | 1.14 | 0.23 | 0.17 | 1.84 | 0.38 | 1.31 | 13.7 | 0.44 | 0.41 | 0.33 | 0.16 | 0.14 | 0.05 | 0.12 |
| crowd1 | all | slowest 1% | 6 | 35.7 | 0.97 | 0.24 | 0.13 | 0.23 | 0.52 | 1.86 | 24.9 | 2.53 | 0.00 | 2.65 | 1.03 | 0.52 | 0.05 | 0.12 |
| crowd1 | files | p40-60 | 18 | 6.6 | 1.06 | 0.21 | 0.23 | 0.58 | 0.22 | 0.00 | 4.1 | 0.13 | 0.00 | 0.01 | 0.01 | 0.01 | 0.04 | 0.01 |
| crowd1 | files | slowest 1% | 1 | 16.9 | 1.57 | 1.21 | 0.15 | 0.01 | 0.15 | 0.03 | 10.4 | 1.95 | 0.00 | 0.66 | 0.71 | 0.01 | 0.05 | 0.01 |
| crowd1 | pruned | p40-60 | 8 | 1.89 | 1.21 | 0.19 | 0.21 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.15 | 0.12 | 0.01 |
| crowd1 | pruned | slowest 1% | 1 | 3.5 | 1.50 | 1.20 | 0.16 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.10 | 0.57 | 0.00 |
| crowd1 | rollups | p40-60 | 67 | 5.6 | 1.13 | 0.29 | 0.22 | 0.27 | 0.28 | 0.00 | 3.1 | 0.13 | 0.00 | 0.01 | 0.00 | 0.02 | 0.12 | 0.02 |
| crowd1 | rollups | slowest 1% | 4 | 19.1 | 1.26 | 0.52 | 0.17 | 2.07 | 0.23 | 4.7 | 6.3 | 0.50 | 0.00 | 1.95 | 0.82 | 0.04 | 0.05 | 0.48 |
| crowd1 | shards | p40-60 | 25 | 15.3 | 1.03 | 0.27 | 0.19 | 3.9 | 0.25 | 0.54 | 8.5 | 0.18 | 0.26 | 0.03 | 0.02 | 0.07 | 0.06 | 0.02 |
| crowd1 | shards | slowest 1% | 2 | 46.1 | 0.83 | 0.13 | 0.06 | 0.06 | 0.58 | 1.25 | 31.5 | 6.7 | 0.00 | 3.2 | 1.25 | 0.15 | 0.05 | 0.33 |
| crowd2 | all | p40-60 | 120 | 5.4 | 1.52 | 0.20 | 0.19 | 0.23 | 0.12 | 0.00 | 2.96 | 0.10 | 0.02 | 0.00 | 0.00 | 0.01 | 0.09 | 0.01 |
| crowd2 | all | p92-98 | 36 | 21.6 | 1.40 | 0.12 | 0.18 | 1.02 | 0.26 | 0.58 | 16.7 | 0.53 | 0.46 | 0.09 | 0.04 | 0.09 | 0.05 | 0.01 |
| crowd2 | all | slowest 1% | 6 | 32.3 | 1.39 | 0.09 | 0.17 | 0.04 | 0.30 | 0.72 | 24.9 | 1.04 | 0.45 | 1.73 | 0.91 | 0.05 | 0.07 | 0.41 |
| crowd2 | files | p40-60 | 22 | 5.5 | 1.46 | 0.20 | 0.16 | 0.20 | 0.13 | 0.00 | 3.1 | 0.12 | 0.00 | 0.00 | 0.00 | 0.02 | 0.11 | 0.01 |
| crowd2 | files | slowest 1% | 2 | 15.7 | 1.81 | 0.26 | 0.16 | 2.20 | 0.37 | 0.80 | 8.0 | 0.81 | 0.00 | 0.51 | 0.50 | 0.15 | 0.05 | 0.07 |
| crowd2 | pruned | p40-60 | 9 | 2.25 | 1.38 | 0.13 | 0.21 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.21 | 0.30 | 0.00 |
| crowd2 | pruned | slowest 1% | 1 | 3.4 | 1.74 | 0.33 | 0.47 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.41 | 0.36 | 0.04 |
| crowd2 | rollups | p40-60 | 57 | 4.6 | 1.43 | 0.17 | 0.18 | 0.20 | 0.09 | 0.00 | 2.34 | 0.08 | 0.00 | 0.00 | 0.00 | 0.01 | 0.10 | 0.01 |
| crowd2 | rollups | slowest 1% | 3 | 13.4 | 1.45 | 0.23 | 0.12 | 2.37 | 0.27 | 1.06 | 6.8 | 0.59 | 0.00 | 0.20 | 0.13 | 0.06 | 0.04 | 0.10 |
| crowd2 | shards | p40-60 | 32 | 14.0 | 1.29 | 0.10 | 0.19 | 0.74 | 0.21 | 0.56 | 10.0 | 0.28 | 0.27 | 0.02 | 0.02 | 0.27 | 0.05 | 0.01 |
| crowd2 | shards | slowest 1% | 2 | 33.3 | 1.53 | 0.19 | 0.15 | 0.04 | 0.29 | 0.53 | 27.1 | 0.92 | 0.83 | 0.81 | 0.88 | 0.03 | 0.04 | 0.01 |
| crowd3 | all | p40-60 | 120 | 5.2 | 1.23 | 0.28 | 0.19 | 0.21 | 0.16 | 0.00 | 2.77 | 0.14 | 0.01 | 0.00 | 0.00 | 0.04 | 0.19 | 0.01 |
| crowd3 | all | p92-98 | 36 | 20.0 | 1.29 | 0.28 | 0.21 | 5.7 | 0.28 | 1.09 | 9.8 | 0.41 | 0.34 | 0.26 | 0.09 | 0.12 | 0.04 | 0.03 |
| crowd3 | all | slowest 1% | 6 | 40.1 | 1.25 | 0.22 | 0.16 | 0.09 | 0.97 | 0.59 | 20.4 | 0.68 | 0.10 | 9.4 | 1.00 | 0.14 | 0.16 | 5.0 |
| crowd3 | files | p40-60 | 23 | 5.3 | 1.17 | 0.27 | 0.20 | 0.29 | 0.17 | 0.00 | 2.82 | 0.17 | 0.00 | 0.00 | 0.00 | 0.02 | 0.19 | 0.01 |
| crowd3 | files | slowest 1% | 2 | 10.3 | 1.62 | 0.71 | 0.24 | 1.77 | 0.40 | 0.00 | 4.7 | 0.40 | 0.00 | 0.25 | 0.05 | 0.02 | 0.10 | 0.08 |
| crowd3 | pruned | p40-60 | 9 | 2.15 | 1.16 | 0.08 | 0.23 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.19 | 0.48 | 0.00 |
| crowd3 | pruned | slowest 1% | 1 | 3.3 | 1.72 | 1.01 | 0.25 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.11 | 0.15 | 0.02 |
| crowd3 | rollups | p40-60 | 53 | 4.2 | 1.21 | 0.21 | 0.17 | 0.12 | 0.12 | 0.00 | 2.10 | 0.09 | 0.00 | 0.00 | 0.00 | 0.02 | 0.14 | 0.01 |
| crowd3 | rollups | slowest 1% | 3 | 18.2 | 1.02 | 0.02 | 0.19 | 3.2 | 0.31 | 1.77 | 7.3 | 1.19 | 0.00 | 2.86 | 0.32 | 0.04 | 0.04 | 0.00 |
| crowd3 | shards | p40-60 | 36 | 12.2 | 1.27 | 0.39 | 0.23 | 1.34 | 0.23 | 0.59 | 7.4 | 0.20 | 0.23 | 0.05 | 0.02 | 0.12 | 0.05 | 0.01 |
| crowd3 | shards | slowest 1% | 2 | 49.5 | 1.29 | 0.28 | 0.15 | 0.08 | 1.71 | 0.51 | 23.4 | 1.03 | 0.00 | 12.6 | 1.51 | 0.07 | 0.16 | 6.8 |
| crowd1_without | all | p40-60 | 120 | 4.5 | 1.35 | 0.49 | 0.29 | 0.24 | 0.13 | 0.00 | 1.44 | 0.12 | 0.00 | 0.00 | 0.00 | 0.11 | 0.34 | 0.03 |
| crowd1_without | all | p92-98 | 36 | 18.3 | 1.22 | 0.19 | 0.25 | 1.91 | 0.38 | 1.07 | 11.9 | 0.49 | 0.10 | 0.24 | 0.16 | 0.25 | 0.04 | 0.10 |
| crowd1_without | all | slowest 1% | 6 | 30.5 | 1.37 | 0.05 | 0.08 | 0.06 | 0.48 | 2.24 | 21.2 | 3.4 | 0.20 | 0.48 | 0.42 | 0.48 | 0.02 | 0.00 |
| crowd1_without | files | p40-60 | 18 | 4.5 | 1.26 | 0.09 | 0.15 | 0.23 | 0.10 | 0.00 | 2.35 | 0.15 | 0.00 | 0.00 | 0.00 | 0.03 | 0.12 | 0.00 |
| crowd1_without | files | slowest 1% | 1 | 10.4 | 0.72 | 0.00 | 0.09 | 1.35 | 0.49 | 0.87 | 4.2 | 1.56 | 0.00 | 0.96 | 0.12 | 0.02 | 0.01 | 0.00 |
| crowd1_without | pruned | p40-60 | 8 | 2.00 | 1.34 | 0.12 | 0.17 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.15 | 0.20 | 0.00 |
| crowd1_without | pruned | slowest 1% | 1 | 4.6 | 1.89 | 1.47 | 0.55 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.17 | 0.55 | 0.00 |
| crowd1_without | rollups | p40-60 | 67 | 3.8 | 1.31 | 0.37 | 0.24 | 0.09 | 0.11 | 0.00 | 1.15 | 0.10 | 0.00 | 0.00 | 0.00 | 0.07 | 0.30 | 0.05 |
| crowd1_without | rollups | slowest 1% | 4 | 16.1 | 1.35 | 0.75 | 0.41 | 1.61 | 0.53 | 0.85 | 7.0 | 0.99 | 0.00 | 1.04 | 0.83 | 0.13 | 0.08 | 0.48 |
| crowd1_without | shards | p40-60 | 25 | 12.4 | 1.19 | 0.27 | 0.21 | 0.09 | 0.22 | 0.70 | 8.7 | 0.22 | 0.45 | 0.12 | 0.05 | 0.21 | 0.03 | 0.01 |
| crowd1_without | shards | slowest 1% | 2 | 32.5 | 1.63 | 0.02 | 0.10 | 0.00 | 0.43 | 0.27 | 21.9 | 7.5 | 0.34 | 0.00 | 0.00 | 0.31 | 0.03 | 0.00 |
| crowd1_again | all | p40-60 | 120 | 4.2 | 0.96 | 0.13 | 0.15 | 0.17 | 0.12 | 0.00 | 2.47 | 0.12 | 0.00 | 0.00 | 0.00 | 0.01 | 0.07 | 0.01 |
| crowd1_again | all | p92-98 | 36 | 16.6 | 0.93 | 0.14 | 0.16 | 1.52 | 0.25 | 0.57 | 11.8 | 0.38 | 0.18 | 0.26 | 0.10 | 0.15 | 0.03 | 0.11 |
| crowd1_again | all | slowest 1% | 6 | 31.2 | 1.05 | 0.13 | 0.16 | 0.98 | 0.42 | 0.92 | 21.9 | 3.1 | 0.25 | 1.24 | 0.78 | 0.09 | 0.03 | 0.11 |
| crowd1_again | files | p40-60 | 18 | 4.6 | 0.91 | 0.11 | 0.13 | 0.18 | 0.10 | 0.00 | 2.94 | 0.17 | 0.00 | 0.00 | 0.00 | 0.01 | 0.03 | 0.01 |
| crowd1_again | files | slowest 1% | 1 | 8.9 | 1.13 | 0.00 | 0.04 | 0.26 | 0.10 | 0.00 | 5.5 | 0.32 | 0.00 | 1.11 | 0.41 | 0.01 | 0.01 | 0.00 |
| crowd1_again | pruned | p40-60 | 8 | 1.44 | 1.06 | 0.03 | 0.11 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.16 | 0.00 |
| crowd1_again | pruned | slowest 1% | 1 | 2.78 | 1.39 | 0.95 | 0.26 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.03 | 0.13 | 0.01 |
| crowd1_again | rollups | p40-60 | 67 | 3.4 | 0.95 | 0.14 | 0.16 | 0.07 | 0.10 | 0.00 | 1.79 | 0.08 | 0.00 | 0.00 | 0.00 | 0.01 | 0.09 | 0.01 |
| crowd1_again | rollups | slowest 1% | 4 | 14.5 | 0.70 | 0.18 | 0.14 | 1.93 | 0.19 | 0.92 | 7.3 | 0.95 | 0.00 | 1.12 | 0.35 | 0.16 | 0.04 | 0.48 |
| crowd1_again | shards | p40-60 | 25 | 10.6 | 0.95 | 0.22 | 0.19 | 0.64 | 0.19 | 0.68 | 6.9 | 0.21 | 0.45 | 0.06 | 0.05 | 0.09 | 0.03 | 0.02 |
| crowd1_again | shards | slowest 1% | 2 | 38.2 | 1.30 | 0.27 | 0.24 | 0.08 | 0.53 | 0.32 | 24.8 | 6.8 | 0.25 | 2.15 | 1.04 | 0.14 | 0.02 | 0.31 |

## The pool until p95

| load | p95 | limit | tasks slower than their class | dear jobs ready before cheap | jobs not ready by p95 | exact work | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 20.0 | 6.8 | 4.0 | 0.26 | 8.0 | 0.37 | 0.53 |
| crowd2 | 21.7 | 7.3 | 4.6 | 1.39 | 6.9 | 0.75 | 0.68 |
| crowd3 | 20.1 | 6.7 | 4.0 | 2.12 | 6.5 | 0.38 | 0.43 |
| crowd1_without | 18.2 | 5.7 | 3.4 | 0.51 | 7.8 | 0.57 | 0.36 |
| crowd1_again | 16.4 | 5.2 | 2.94 | 0.20 | 7.1 | 0.56 | 0.40 |

## Urgent work by class

| load | machines | read, GB | due | took | took, max | computing / CPU | held up, of the middle fifth | held up, of the slowest fifth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | cheap (39) | 0.31 | 17.9 | 22.3 | 27.3 | 1.51 | 13 | 6 |
| crowd1 | fast, relay (13) | 1.32 | 13.6 | 32.2 | 37.1 | 2.32 | 25 | 47 |
| crowd1 | slow (46) | 0.63 | 18.7 | 23.7 | 28.8 | 1.55 | 43 | 14 |
| crowd1 | standard (25) | 1.26 | 21.1 | 29.3 | 34.4 | 1.64 | 36 | 53 |
| crowd1 | standard, relay (7) | 1.12 | 17.6 | 27.6 | 28.8 | 2.04 | 3 | 0 |
| crowd2 | cheap (39) | 0.42 | 20.4 | 27.0 | 30.7 | 1.38 | 17 | 60 |
| crowd2 | fast, relay (13) | 1.51 | 9.6 | 23.8 | 28.2 | 2.42 | 11 | 31 |
| crowd2 | slow (46) | 0.82 | 18.0 | 24.2 | 28.2 | 1.44 | 48 | 11 |
| crowd2 | standard (25) | 1.69 | 17.7 | 24.5 | 29.3 | 1.61 | 40 | 18 |
| crowd2 | standard, relay (7) | 1.17 | 12.6 | 20.4 | 24.2 | 2.06 | 4 | 0 |
| crowd3 | cheap (39) | 0.35 | 19.6 | 23.1 | 26.9 | 1.52 | 29 | 34 |
| crowd3 | fast, relay (13) | 0.94 | 9.1 | 24.7 | 29.8 | 2.77 | 16 | 39 |
| crowd3 | slow (46) | 0.70 | 17.6 | 22.8 | 28.2 | 1.65 | 35 | 26 |
| crowd3 | standard (25) | 1.35 | 16.3 | 23.9 | 29.0 | 1.88 | 26 | 20 |
| crowd3 | standard, relay (7) | 0.93 | 12.7 | 21.0 | 22.8 | 2.30 | 14 | 1 |
| crowd1_without | cheap (39) | 0.35 | 16.4 | 21.3 | 28.6 | 1.46 | 9 | 7 |
| crowd1_without | fast, relay (13) | 1.27 | 10.4 | 27.0 | 31.6 | 2.49 | 14 | 48 |
| crowd1_without | slow (46) | 0.67 | 17.3 | 23.0 | 29.2 | 1.46 | 45 | 13 |
| crowd1_without | standard (25) | 1.28 | 17.6 | 24.1 | 28.6 | 1.64 | 46 | 50 |
| crowd1_without | standard, relay (7) | 1.11 | 15.7 | 23.4 | 25.0 | 2.08 | 3 | 2 |
| crowd1_again | cheap (39) | 0.30 | 17.0 | 21.5 | 28.0 | 1.48 | 20 | 22 |
| crowd1_again | fast, relay (13) | 1.38 | 12.3 | 28.7 | 33.1 | 2.20 | 21 | 61 |
| crowd1_again | slow (46) | 0.63 | 18.3 | 23.6 | 30.8 | 1.48 | 42 | 8 |
| crowd1_again | standard (25) | 1.21 | 17.3 | 23.6 | 27.5 | 1.57 | 36 | 26 |
| crowd1_again | standard, relay (7) | 1.02 | 14.0 | 22.4 | 24.4 | 2.20 | 1 | 3 |

## Who held up the slow jobs

| load | worker | jobs | busy, s | its class, s | bytes × | CPU × | computing, s | of which CPU | on disk, s | messages, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 20 (fast, relay) | 17 of 120 | 33.1 | 32.2 | 0.84 | 0.98 | 32.7 | 13.4 | 0.10 | 10.5 |
| crowd1 | 10 (fast, relay) | 15 of 120 | 34.5 | 32.2 | 0.81 | 0.95 | 33.7 | 12.9 | 0.08 | 10.3 |
| crowd1 | 21 (standard) | 13 of 120 | 34.4 | 28.0 | 0.32 | 0.64 | 34.0 | 7.8 | 0.07 | 5.3 |
| crowd1 | 11 (standard) | 10 of 120 | 31.8 | 28.0 | 1.09 | 1.18 | 23.5 | 14.3 | 0.09 | 7.0 |
| crowd1 | 66 (standard) | 5 of 120 | 32.5 | 28.0 | 0.55 | 0.86 | 30.3 | 10.4 | 0.06 | 5.5 |
| crowd2 | 99 (cheap) | 17 of 120 | 30.3 | 27.0 | 0.95 | 1.35 | 7.5 | 4.1 | 0.03 | 2.38 |
| crowd2 | 10 (fast, relay) | 13 of 120 | 27.1 | 23.8 | 0.94 | 0.92 | 26.5 | 8.9 | 0.11 | 7.7 |
| crowd2 | 60 (fast, relay) | 6 of 120 | 28.2 | 23.8 | 1.02 | 1.14 | 27.7 | 11.0 | 0.22 | 8.2 |
| crowd2 | 3 (cheap) | 6 of 120 | 30.6 | 27.0 | 1.17 | 1.07 | 4.8 | 3.3 | 0.02 | 2.39 |
| crowd2 | 28 (cheap) | 5 of 120 | 28.8 | 27.0 | 0.85 | 1.29 | 7.4 | 3.9 | 0.01 | 3.6 |
| crowd3 | 13 (cheap) | 9 of 120 | 26.6 | 23.1 | 0.82 | 1.36 | 6.8 | 4.0 | 0.02 | 4.9 |
| crowd3 | 66 (standard) | 8 of 120 | 29.0 | 23.6 | 0.61 | 0.94 | 26.6 | 9.0 | 0.04 | 6.8 |
| crowd3 | 4 (slow) | 8 of 120 | 28.2 | 22.8 | 0.42 | 1.02 | 21.7 | 5.4 | 0.02 | 7.6 |
| crowd3 | 8 (cheap) | 7 of 120 | 26.3 | 23.1 | 1.19 | 1.12 | 5.0 | 3.3 | 0.03 | 4.5 |
| crowd3 | 87 (slow) | 6 of 120 | 26.5 | 22.8 | 1.03 | 1.16 | 13.3 | 6.1 | 0.04 | 6.6 |
| crowd1_without | 30 (fast, relay) | 13 of 120 | 30.7 | 27.0 | 0.82 | 0.97 | 30.4 | 10.1 | 0.22 | 7.9 |
| crowd1_without | 81 (standard) | 11 of 120 | 26.8 | 24.0 | 0.80 | 1.05 | 22.1 | 10.9 | 0.16 | 4.6 |
| crowd1_without | 10 (fast, relay) | 10 of 120 | 28.9 | 27.0 | 0.73 | 0.92 | 28.5 | 9.6 | 0.28 | 6.6 |
| crowd1_without | 21 (standard) | 8 of 120 | 28.6 | 24.0 | 0.74 | 0.86 | 26.5 | 9.0 | 0.10 | 3.9 |
| crowd1_without | 20 (fast, relay) | 7 of 120 | 31.6 | 27.0 | 0.84 | 1.09 | 31.4 | 11.4 | 0.28 | 7.0 |
| crowd1_again | 10 (fast, relay) | 26 of 120 | 33.1 | 28.7 | 0.81 | 0.96 | 32.6 | 11.8 | 0.14 | 9.3 |
| crowd1_again | 91 (standard) | 11 of 120 | 27.5 | 23.4 | 0.81 | 1.21 | 23.7 | 12.3 | 0.05 | 6.0 |
| crowd1_again | 110 (fast, relay) | 8 of 120 | 31.6 | 28.7 | 0.98 | 1.11 | 31.1 | 13.6 | 0.27 | 8.5 |
| crowd1_again | 30 (fast, relay) | 8 of 120 | 29.2 | 28.7 | 0.99 | 0.90 | 28.7 | 11.1 | 0.17 | 9.8 |
| crowd1_again | 20 (fast, relay) | 7 of 120 | 31.1 | 28.7 | 1.00 | 1.18 | 30.7 | 14.5 | 0.17 | 8.3 |
