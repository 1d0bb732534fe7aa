# All the tables of the run

As `table.py` printed them. [The entry](../where-the-time-goes.md) explains them.

## Phases

| phase | took, s | CPU, s | read, GB | limit by CPU | by bytes | times the limit | machines | 50% done | 90% done | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 110 | 5139 | 649 | 25.9 | 18.7 | 4.3 | 496 | 84.5 | 104 | 110 |
| synopses | 242 | 19693 | 719 | 99.1 | 20.7 | 2.44 | 496 | 204 | 210 | 234 |
| choosing again | 255 | 24541 | 859 | 123 | 24.7 | 2.07 | 496 | 205 | 219 | 251 |
| crowd1 to ready | 39.9 | 2105 | 540 | 10.6 | 15.5 | 2.57 | 496 | 28.4 | 33.4 | 38.9 |
| crowd1 to exact | 52.9 | 2982 | 905 | 15.0 | 26.0 | 2.04 | 496 | 36.9 | 46.4 | 50.9 |
| crowd2 to ready | 61.3 | 3349 | 703 | 16.8 | 20.2 | 3.0 | 496 | 51.5 | 53.0 | 58.0 |
| crowd2 to exact | 69.9 | 4177 | 1125 | 21.0 | 32.3 | 2.16 | 496 | 50.0 | 57.0 | 68.0 |
| steady to exact | 118 | 1716 | 333 | 8.6 | 9.6 | 12.3 | 496 | 114 | 115 | 116 |
| crowd3 to ready | 77.6 | 2927 | 467 | 14.7 | 13.4 | 5.3 | 496 | 50.4 | 51.4 | 55.4 |
| crowd3 to exact | 77.6 | 3896 | 769 | 19.6 | 22.1 | 3.5 | 496 | 50.4 | 52.4 | 56.4 |
| crowd1_again to ready | 42.6 | 1862 | 554 | 9.4 | 15.9 | 2.67 | 496 | 28.4 | 32.4 | 40.9 |
| crowd1_again to exact | 52.5 | 2760 | 927 | 13.9 | 26.6 | 1.97 | 496 | 37.9 | 44.9 | 51.4 |
| crowd1_stopping to ready | 33.2 | 1678 | 545 | 8.4 | 15.7 | 2.12 | 496 | 23.5 | 26.5 | 32.0 |
| crowd1_stopping to exact | 33.2 | 1678 | 545 | 8.4 | 15.7 | 2.12 | 496 | 23.5 | 26.5 | 32.0 |
| crowd1_shards to ready | 37.1 | 1585 | 530 | 8.0 | 15.2 | 2.43 | 496 | 24.1 | 27.1 | 35.7 |
| crowd1_shards to exact | 50.8 | 2439 | 896 | 12.3 | 25.7 | 1.97 | 496 | 35.1 | 42.7 | 49.7 |
| crowd1_others to ready | 6.4 | 118 | 13.4 | 0.59 | 0.39 | 10.7 | 455 | 2.65 | 3.7 | 6.4 |
| crowd1_others to exact | 6.4 | 118 | 13.5 | 0.60 | 0.39 | 10.7 | 455 | 2.65 | 3.7 | 6.4 |
| scan 1 | 3.1 | 219 | 20.0 | 1.10 | 0.58 | 2.79 | 496 | 1.98 | 1.99 | 2.99 |
| scan 2 | 2.65 | 173 | 19.9 | 0.87 | 0.57 | 3.1 | 496 | 1.87 | 1.87 | 2.65 |
| scan 3 | 2.16 | 166 | 19.9 | 0.84 | 0.57 | 2.58 | 496 | 1.68 | 1.68 | 2.16 |
| scan 4 | 1.83 | 158 | 19.7 | 0.79 | 0.57 | 2.30 | 496 | 1.47 | 1.48 | 1.83 |
| scan 5 | 1.84 | 158 | 19.7 | 0.79 | 0.57 | 2.32 | 496 | 1.59 | 1.59 | 1.84 |
| scan 6 | 1.81 | 139 | 17.6 | 0.70 | 0.50 | 2.59 | 496 | 1.20 | 1.21 | 1.70 |

## Percent of workers' time, until 90% were done

| phase | machines | computing | cpu throttle | read throttle | fetching | no task | other lanes | merges | rollups | aborted | core: tasks | core: messages | core: network, rest | core: disk | core: stolen | sent, MB/s | disk read, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | all (496) | 12.4 | 6.4 | 12.4 | 0.00 | 68.8 | 0.00 | 0.00 | 0.00 | 0.00 | 9.8 | 4.8 | 3.8 | 0.19 | 2.20 | 0.09 | 34.0 |
| add | fast (3) | 32.8 | 0.00 | 2.16 | 0.00 | 65.0 | 0.00 | 0.00 | 0.00 | 0.00 | 25.4 | 9.0 | 7.6 | 0.83 | 2.63 | 0.21 | 164 |
| add | standard (107) | 18.5 | 3.3 | 10.2 | 0.00 | 68.1 | 0.00 | 0.00 | 0.00 | 0.00 | 15.1 | 5.5 | 4.2 | 0.29 | 2.44 | 0.12 | 55.2 |
| add | slow (174) | 7.8 | 7.4 | 14.4 | 0.00 | 70.4 | 0.00 | 0.00 | 0.00 | 0.00 | 6.9 | 3.5 | 2.39 | 0.08 | 1.78 | 0.06 | 7.6 |
| add | cheap (148) | 4.1 | 10.2 | 16.0 | 0.00 | 69.7 | 0.00 | 0.00 | 0.00 | 0.00 | 3.6 | 2.85 | 2.12 | 0.04 | 1.83 | 0.03 | 3.3 |
| add | relays (64) | 32.6 | 0.66 | 3.2 | 0.00 | 63.6 | 0.00 | 0.00 | 0.00 | 0.00 | 22.8 | 11.5 | 10.8 | 0.64 | 3.8 | 0.22 | 135 |
| synopses | all (496) | 38.3 | 26.4 | 1.16 | 0.00 | 34.2 | 0.00 | 0.00 | 0.00 | 0.00 | 18.8 | 14.7 | 16.8 | 0.13 | 8.5 | 12.6 | 5.0 |
| synopses | fast (3) | 75.5 | 0.00 | 0.00 | 0.00 | 24.5 | 0.00 | 0.00 | 0.00 | 0.00 | 30.9 | 22.9 | 24.1 | 0.16 | 14.1 | 18.0 | 17.0 |
| synopses | standard (107) | 56.9 | 7.1 | 0.67 | 0.00 | 35.3 | 0.00 | 0.00 | 0.00 | 0.00 | 27.8 | 18.5 | 20.4 | 0.16 | 10.8 | 16.9 | 7.9 |
| synopses | slow (174) | 30.3 | 27.7 | 1.26 | 0.00 | 40.7 | 0.00 | 0.00 | 0.00 | 0.00 | 16.9 | 12.5 | 15.0 | 0.12 | 7.1 | 12.3 | 3.6 |
| synopses | cheap (148) | 18.0 | 50.2 | 1.84 | 0.00 | 29.9 | 0.00 | 0.00 | 0.00 | 0.00 | 10.4 | 10.9 | 12.3 | 0.11 | 5.7 | 9.1 | 0.54 |
| synopses | relays (64) | 73.8 | 1.27 | 0.16 | 0.00 | 24.7 | 0.00 | 0.00 | 0.00 | 0.00 | 27.8 | 23.2 | 25.7 | 0.14 | 14.4 | 14.2 | 13.3 |
| choosing again | all (496) | 46.4 | 29.3 | 0.24 | 0.00 | 24.0 | 0.00 | 0.00 | 0.00 | 0.00 | 22.3 | 14.8 | 17.2 | 0.31 | 9.0 | 10.9 | 16.1 |
| choosing again | fast (3) | 76.5 | 0.00 | 0.00 | 0.00 | 23.5 | 0.00 | 0.00 | 0.00 | 0.00 | 37.9 | 20.4 | 21.4 | 0.64 | 12.5 | 14.6 | 29.8 |
| choosing again | standard (107) | 67.5 | 8.1 | 0.08 | 0.00 | 24.3 | 0.00 | 0.00 | 0.00 | 0.00 | 32.8 | 18.1 | 19.4 | 0.45 | 10.6 | 13.6 | 21.8 |
| choosing again | slow (174) | 42.8 | 32.0 | 0.18 | 0.00 | 25.1 | 0.00 | 0.00 | 0.00 | 0.00 | 21.0 | 13.8 | 16.3 | 0.28 | 8.4 | 11.1 | 17.3 |
| choosing again | cheap (148) | 20.9 | 54.2 | 0.52 | 0.00 | 24.4 | 0.00 | 0.00 | 0.00 | 0.00 | 11.3 | 10.4 | 13.9 | 0.17 | 6.6 | 8.5 | 6.5 |
| choosing again | relays (64) | 78.8 | 1.36 | 0.02 | 0.00 | 19.8 | 0.00 | 0.00 | 0.00 | 0.00 | 33.2 | 21.7 | 23.3 | 0.43 | 13.1 | 11.5 | 24.5 |
| crowd1 to ready | all (496) | 29.0 | 10.5 | 58.7 | 0.21 | 1.68 | 29.3 | 2.37 | 4.1 | 0.68 | 16.5 | 10.0 | 12.0 | 0.24 | 4.6 | 1.23 | 25.3 |
| crowd1 to ready | fast (3) | 88.7 | 0.00 | 10.4 | 0.07 | 0.80 | 15.0 | 3.9 | 9.5 | 1.01 | 39.9 | 15.2 | 28.3 | 0.89 | 7.2 | 3.2 | 252 |
| crowd1 to ready | standard (107) | 38.0 | 2.54 | 58.1 | 0.01 | 1.28 | 31.2 | 2.12 | 3.8 | 0.07 | 25.3 | 10.3 | 12.4 | 0.42 | 4.1 | 1.63 | 34.9 |
| crowd1 to ready | slow (174) | 19.3 | 10.2 | 69.3 | 0.00 | 1.17 | 33.7 | 1.17 | 3.1 | 0.10 | 13.4 | 7.4 | 9.8 | 0.20 | 3.5 | 0.84 | 17.2 |
| crowd1 to ready | cheap (148) | 12.3 | 21.2 | 65.3 | 0.00 | 1.20 | 26.6 | 1.92 | 2.29 | 0.66 | 8.3 | 6.4 | 8.9 | 0.09 | 3.7 | 0.53 | 6.3 |
| crowd1 to ready | relays (64) | 76.0 | 0.12 | 17.4 | 1.62 | 4.8 | 21.2 | 7.0 | 11.0 | 3.3 | 27.8 | 24.5 | 23.6 | 0.36 | 10.1 | 3.1 | 64.4 |
| crowd1 to exact | all (496) | 22.3 | 8.9 | 49.6 | 0.34 | 19.0 | 0.09 | 2.04 | 2.94 | 0.50 | 12.9 | 8.5 | 11.2 | 0.19 | 4.4 | 0.98 | 18.4 |
| crowd1 to exact | fast (3) | 70.0 | 0.00 | 15.8 | 0.39 | 13.9 | 0.21 | 3.7 | 6.8 | 0.73 | 32.7 | 12.7 | 24.2 | 0.70 | 5.8 | 2.47 | 195 |
| crowd1 to exact | standard (107) | 28.8 | 2.06 | 44.2 | 0.04 | 24.9 | 0.01 | 1.71 | 2.77 | 0.05 | 19.4 | 8.5 | 11.7 | 0.32 | 4.1 | 1.27 | 25.2 |
| crowd1 to exact | slow (174) | 15.1 | 8.6 | 54.4 | 0.00 | 21.9 | 0.00 | 1.03 | 2.25 | 0.07 | 10.6 | 6.3 | 9.4 | 0.16 | 3.5 | 0.69 | 12.4 |
| crowd1 to exact | cheap (148) | 10.1 | 18.1 | 64.4 | 0.00 | 7.4 | 0.00 | 1.65 | 1.65 | 0.48 | 7.0 | 5.6 | 8.5 | 0.08 | 3.5 | 0.45 | 4.8 |
| crowd1 to exact | relays (64) | 56.6 | 0.09 | 12.7 | 2.58 | 28.0 | 0.68 | 6.2 | 7.9 | 2.50 | 20.9 | 21.1 | 21.2 | 0.29 | 9.1 | 2.45 | 46.8 |
| crowd2 to ready | all (496) | 28.2 | 11.0 | 52.9 | 3.8 | 4.1 | 28.9 | 4.3 | 6.1 | 1.06 | 15.5 | 11.1 | 13.1 | 0.06 | 5.8 | 1.85 | 6.3 |
| crowd2 to ready | fast (3) | 78.0 | 0.00 | 19.9 | 1.69 | 0.41 | 20.9 | 3.1 | 9.9 | 4.9 | 36.6 | 14.3 | 25.3 | 0.54 | 7.2 | 3.6 | 127 |
| crowd2 to ready | standard (107) | 38.5 | 2.95 | 48.8 | 5.8 | 4.0 | 27.1 | 3.8 | 7.6 | 0.45 | 23.9 | 12.4 | 14.2 | 0.09 | 4.9 | 2.75 | 6.3 |
| crowd2 to ready | slow (174) | 20.4 | 13.7 | 57.7 | 2.13 | 6.0 | 30.0 | 2.62 | 5.0 | 0.44 | 13.6 | 9.0 | 10.9 | 0.04 | 5.1 | 1.61 | 1.45 |
| crowd2 to ready | cheap (148) | 10.9 | 18.6 | 67.2 | 1.28 | 1.94 | 34.7 | 3.9 | 2.96 | 0.61 | 7.2 | 7.0 | 9.3 | 0.03 | 5.3 | 0.75 | 0.46 |
| crowd2 to ready | relays (64) | 69.6 | 0.16 | 15.4 | 10.8 | 4.1 | 15.9 | 10.7 | 13.9 | 4.6 | 25.0 | 24.4 | 25.0 | 0.11 | 10.4 | 3.5 | 27.6 |
| crowd2 to exact | all (496) | 26.5 | 10.4 | 50.0 | 3.8 | 9.3 | 0.02 | 4.3 | 5.7 | 1.00 | 14.6 | 10.8 | 12.9 | 0.07 | 5.8 | 1.76 | 6.0 |
| crowd2 to exact | fast (3) | 76.2 | 0.00 | 18.7 | 3.2 | 1.91 | 0.09 | 5.3 | 9.2 | 4.9 | 35.1 | 15.3 | 24.9 | 0.51 | 7.4 | 3.5 | 119 |
| crowd2 to exact | standard (107) | 35.9 | 2.75 | 45.5 | 5.5 | 10.3 | 0.00 | 3.6 | 7.1 | 0.42 | 22.3 | 12.1 | 14.0 | 0.09 | 4.9 | 2.60 | 5.9 |
| crowd2 to exact | slow (174) | 19.0 | 12.8 | 54.0 | 1.99 | 12.2 | 0.00 | 2.46 | 4.7 | 0.41 | 12.7 | 8.6 | 10.8 | 0.05 | 5.1 | 1.51 | 1.35 |
| crowd2 to exact | cheap (148) | 10.4 | 17.6 | 64.6 | 1.47 | 5.9 | 0.00 | 3.9 | 2.75 | 0.58 | 6.9 | 6.7 | 9.2 | 0.04 | 5.3 | 0.71 | 0.46 |
| crowd2 to exact | relays (64) | 66.2 | 0.15 | 14.3 | 11.6 | 7.8 | 0.18 | 10.9 | 12.9 | 4.3 | 23.8 | 24.2 | 24.5 | 0.12 | 10.3 | 3.4 | 26.2 |
| steady to exact | all (496) | 4.3 | 3.3 | 6.5 | 1.60 | 84.3 | 0.00 | 0.63 | 0.15 | 0.33 | 2.94 | 3.8 | 8.8 | 0.03 | 4.1 | 0.29 | 1.79 |
| steady to exact | fast (3) | 10.0 | 0.00 | 2.78 | 3.5 | 83.8 | 0.00 | 1.11 | 0.95 | 0.46 | 6.4 | 4.7 | 10.1 | 0.14 | 3.9 | 0.63 | 12.5 |
| steady to exact | standard (107) | 5.1 | 0.97 | 6.0 | 1.91 | 86.0 | 0.00 | 0.50 | 0.17 | 0.08 | 3.7 | 3.4 | 9.0 | 0.03 | 4.2 | 0.38 | 1.92 |
| steady to exact | slow (174) | 3.5 | 4.0 | 6.8 | 2.10 | 83.6 | 0.00 | 0.77 | 0.04 | 0.31 | 2.57 | 3.2 | 8.3 | 0.02 | 4.0 | 0.26 | 0.30 |
| steady to exact | cheap (148) | 1.90 | 5.5 | 7.8 | 0.19 | 84.7 | 0.00 | 0.37 | 0.02 | 0.56 | 1.37 | 2.79 | 7.1 | 0.01 | 4.0 | 0.14 | 0.09 |
| steady to exact | relays (64) | 10.8 | 0.16 | 3.4 | 2.86 | 82.8 | 0.01 | 1.07 | 0.71 | 0.30 | 6.2 | 8.5 | 13.4 | 0.10 | 4.4 | 0.59 | 9.1 |
| crowd3 to ready | all (496) | 25.9 | 13.5 | 33.7 | 4.7 | 22.3 | 24.5 | 4.3 | 1.62 | 0.65 | 14.9 | 10.5 | 12.1 | 0.07 | 5.1 | 2.25 | 5.8 |
| crowd3 to ready | fast (3) | 71.9 | 0.00 | 10.2 | 6.9 | 11.0 | 18.9 | 10.3 | 4.7 | 1.63 | 35.2 | 17.6 | 21.2 | 0.34 | 8.5 | 4.2 | 69.3 |
| crowd3 to ready | standard (107) | 30.5 | 3.1 | 30.0 | 7.4 | 29.0 | 20.9 | 4.7 | 1.12 | 0.07 | 20.3 | 10.7 | 12.3 | 0.10 | 4.6 | 2.71 | 5.5 |
| crowd3 to ready | slow (174) | 19.1 | 14.6 | 37.3 | 3.8 | 25.3 | 24.1 | 3.7 | 1.06 | 0.14 | 13.1 | 8.3 | 10.6 | 0.05 | 4.4 | 1.94 | 1.45 |
| crowd3 to ready | cheap (148) | 11.7 | 25.7 | 43.6 | 2.34 | 16.7 | 30.9 | 2.32 | 0.78 | 0.43 | 8.2 | 7.2 | 8.9 | 0.04 | 4.0 | 1.29 | 0.46 |
| crowd3 to ready | relays (64) | 67.4 | 0.20 | 8.1 | 7.8 | 16.5 | 16.9 | 9.5 | 5.8 | 3.4 | 25.4 | 23.1 | 22.8 | 0.13 | 9.9 | 4.5 | 27.6 |
| crowd3 to exact | all (496) | 25.5 | 13.2 | 33.0 | 4.6 | 23.6 | 0.01 | 4.3 | 1.59 | 0.65 | 14.7 | 10.4 | 12.1 | 0.07 | 5.1 | 2.23 | 5.7 |
| crowd3 to exact | fast (3) | 71.3 | 0.00 | 10.0 | 7.0 | 11.7 | 0.03 | 10.7 | 4.6 | 1.60 | 35.0 | 17.5 | 21.0 | 0.33 | 8.4 | 4.1 | 68.1 |
| crowd3 to exact | standard (107) | 29.9 | 3.1 | 29.5 | 7.3 | 30.3 | 0.00 | 4.7 | 1.09 | 0.07 | 19.9 | 10.6 | 12.3 | 0.10 | 4.6 | 2.69 | 5.4 |
| crowd3 to exact | slow (174) | 18.8 | 14.4 | 36.5 | 3.7 | 26.6 | 0.00 | 3.6 | 1.04 | 0.14 | 12.9 | 8.2 | 10.6 | 0.05 | 4.4 | 1.92 | 1.42 |
| crowd3 to exact | cheap (148) | 11.5 | 25.2 | 42.8 | 2.29 | 18.2 | 0.00 | 2.34 | 0.77 | 0.44 | 8.0 | 7.1 | 8.9 | 0.04 | 4.0 | 1.28 | 0.45 |
| crowd3 to exact | relays (64) | 66.8 | 0.20 | 7.9 | 7.8 | 17.3 | 0.05 | 10.0 | 5.7 | 3.5 | 25.2 | 22.9 | 22.7 | 0.13 | 9.8 | 4.4 | 27.1 |
| crowd1_again to ready | all (496) | 27.2 | 9.2 | 61.4 | 0.33 | 1.86 | 27.5 | 1.74 | 2.94 | 0.74 | 15.5 | 9.5 | 12.0 | 0.08 | 5.4 | 0.86 | 9.0 |
| crowd1_again to ready | fast (3) | 85.1 | 0.00 | 14.2 | 0.00 | 0.69 | 15.8 | 3.1 | 6.2 | 0.91 | 39.3 | 12.9 | 27.9 | 0.49 | 7.7 | 1.45 | 174 |
| crowd1_again to ready | standard (107) | 35.1 | 2.21 | 62.0 | 0.02 | 0.77 | 32.2 | 2.17 | 2.57 | 0.11 | 23.3 | 10.0 | 12.1 | 0.12 | 4.7 | 1.08 | 8.9 |
| crowd1_again to ready | slow (174) | 19.4 | 9.9 | 70.0 | 0.00 | 0.69 | 30.7 | 0.54 | 1.96 | 0.10 | 13.2 | 7.2 | 10.2 | 0.05 | 4.7 | 0.65 | 2.16 |
| crowd1_again to ready | cheap (148) | 12.2 | 17.5 | 69.6 | 0.00 | 0.68 | 23.8 | 1.24 | 1.48 | 0.56 | 7.6 | 6.9 | 8.9 | 0.04 | 4.8 | 0.47 | 0.55 |
| crowd1_again to ready | relays (64) | 67.5 | 0.13 | 20.2 | 2.56 | 9.7 | 20.1 | 5.3 | 9.4 | 3.9 | 25.5 | 21.2 | 23.2 | 0.17 | 9.7 | 1.94 | 39.7 |
| crowd1_again to exact | all (496) | 21.3 | 8.1 | 53.7 | 0.45 | 16.4 | 0.00 | 2.00 | 2.12 | 0.65 | 12.3 | 8.2 | 11.2 | 0.08 | 5.3 | 0.72 | 7.1 |
| crowd1_again to exact | fast (3) | 74.8 | 0.00 | 16.3 | 1.86 | 7.1 | 0.00 | 3.6 | 4.4 | 1.03 | 35.8 | 12.1 | 25.7 | 0.44 | 6.7 | 1.18 | 147 |
| crowd1_again to exact | standard (107) | 26.0 | 1.78 | 48.7 | 0.10 | 23.4 | 0.00 | 2.06 | 1.86 | 0.08 | 17.4 | 8.2 | 11.2 | 0.11 | 4.6 | 0.89 | 6.5 |
| crowd1_again to exact | slow (174) | 14.8 | 8.0 | 59.3 | 0.01 | 17.8 | 0.00 | 0.93 | 1.42 | 0.07 | 10.2 | 6.1 | 9.7 | 0.05 | 5.0 | 0.55 | 1.64 |
| crowd1_again to exact | cheap (148) | 10.4 | 16.4 | 68.4 | 0.00 | 4.8 | 0.00 | 1.68 | 1.07 | 0.75 | 6.8 | 6.0 | 8.4 | 0.04 | 4.7 | 0.40 | 0.43 |
| crowd1_again to exact | relays (64) | 53.9 | 0.13 | 14.9 | 3.2 | 27.8 | 0.02 | 5.5 | 6.8 | 2.92 | 21.4 | 18.7 | 20.7 | 0.16 | 8.6 | 1.63 | 31.7 |
| crowd1_stopping to ready | all (496) | 22.8 | 8.1 | 50.0 | 1.89 | 17.2 | 0.00 | 1.99 | 3.3 | 0.53 | 12.4 | 9.5 | 11.6 | 0.07 | 5.1 | 0.97 | 6.1 |
| crowd1_stopping to ready | fast (3) | 77.6 | 0.00 | 20.1 | 0.00 | 2.31 | 0.01 | 6.9 | 6.6 | 1.26 | 33.9 | 17.0 | 25.8 | 0.39 | 7.1 | 2.17 | 117 |
| crowd1_stopping to ready | standard (107) | 28.1 | 2.00 | 49.8 | 4.3 | 15.8 | 0.00 | 2.01 | 2.99 | 0.38 | 18.1 | 9.9 | 11.8 | 0.08 | 4.9 | 1.14 | 2.97 |
| crowd1_stopping to ready | slow (174) | 15.0 | 8.2 | 55.8 | 0.63 | 20.4 | 0.00 | 0.72 | 2.32 | 0.09 | 9.7 | 7.2 | 9.9 | 0.05 | 5.0 | 0.76 | 0.73 |
| crowd1_stopping to ready | cheap (148) | 9.2 | 15.9 | 58.5 | 0.04 | 16.4 | 0.00 | 1.11 | 1.97 | 0.21 | 6.0 | 6.4 | 8.5 | 0.04 | 3.7 | 0.51 | 0.21 |
| crowd1_stopping to ready | relays (64) | 64.0 | 0.15 | 16.6 | 5.7 | 13.5 | 0.03 | 7.3 | 9.3 | 2.65 | 24.0 | 22.2 | 22.8 | 0.16 | 9.0 | 2.23 | 34.4 |
| crowd1_stopping to exact | all (496) | 22.8 | 8.1 | 50.0 | 1.89 | 17.2 | 0.00 | 1.99 | 3.3 | 0.53 | 12.4 | 9.5 | 11.6 | 0.07 | 5.1 | 0.97 | 6.1 |
| crowd1_stopping to exact | fast (3) | 77.6 | 0.00 | 20.1 | 0.00 | 2.31 | 0.01 | 6.9 | 6.6 | 1.26 | 33.9 | 17.0 | 25.8 | 0.39 | 7.1 | 2.17 | 117 |
| crowd1_stopping to exact | standard (107) | 28.1 | 2.00 | 49.8 | 4.3 | 15.8 | 0.00 | 2.01 | 2.99 | 0.38 | 18.1 | 9.9 | 11.8 | 0.08 | 4.9 | 1.14 | 2.97 |
| crowd1_stopping to exact | slow (174) | 15.0 | 8.2 | 55.8 | 0.63 | 20.4 | 0.00 | 0.72 | 2.32 | 0.09 | 9.7 | 7.2 | 9.9 | 0.05 | 5.0 | 0.76 | 0.73 |
| crowd1_stopping to exact | cheap (148) | 9.2 | 15.9 | 58.5 | 0.04 | 16.4 | 0.00 | 1.11 | 1.97 | 0.21 | 6.0 | 6.4 | 8.5 | 0.04 | 3.7 | 0.51 | 0.21 |
| crowd1_stopping to exact | relays (64) | 64.0 | 0.15 | 16.6 | 5.7 | 13.5 | 0.03 | 7.3 | 9.3 | 2.65 | 24.0 | 22.2 | 22.8 | 0.16 | 9.0 | 2.23 | 34.4 |
| crowd1_shards to ready | all (496) | 26.1 | 7.9 | 64.5 | 0.32 | 1.16 | 23.5 | 1.86 | 0.03 | 0.31 | 15.2 | 9.1 | 11.5 | 0.05 | 5.5 | 0.79 | 5.4 |
| crowd1_shards to ready | fast (3) | 72.4 | 0.00 | 26.7 | 0.00 | 0.88 | 15.8 | 3.2 | 0.20 | 1.00 | 37.6 | 10.8 | 24.8 | 0.44 | 4.6 | 1.57 | 143 |
| crowd1_shards to ready | standard (107) | 32.1 | 2.35 | 64.8 | 0.00 | 0.80 | 24.3 | 1.10 | 0.03 | 0.13 | 22.3 | 8.4 | 11.2 | 0.04 | 4.7 | 0.92 | 1.40 |
| crowd1_shards to ready | slow (174) | 18.5 | 8.3 | 72.4 | 0.00 | 0.79 | 24.8 | 0.74 | 0.01 | 0.13 | 12.5 | 7.1 | 9.9 | 0.04 | 5.3 | 0.57 | 0.62 |
| crowd1_shards to ready | cheap (148) | 11.0 | 14.9 | 73.3 | 0.00 | 0.78 | 22.0 | 1.32 | 0.01 | 0.29 | 7.2 | 6.5 | 8.6 | 0.03 | 4.6 | 0.42 | 0.14 |
| crowd1_shards to ready | relays (64) | 69.5 | 0.19 | 24.2 | 2.46 | 3.6 | 22.6 | 7.4 | 0.15 | 1.11 | 27.9 | 22.0 | 22.5 | 0.11 | 9.0 | 1.96 | 30.5 |
| crowd1_shards to exact | all (496) | 19.0 | 7.0 | 55.7 | 1.02 | 17.3 | 0.00 | 1.97 | 0.02 | 0.21 | 11.4 | 7.6 | 10.6 | 0.06 | 5.0 | 0.62 | 3.6 |
| crowd1_shards to exact | fast (3) | 52.1 | 0.00 | 21.5 | 3.8 | 22.6 | 0.02 | 4.5 | 0.13 | 0.64 | 27.9 | 10.3 | 20.6 | 0.34 | 3.6 | 1.18 | 99.6 |
| crowd1_shards to exact | standard (107) | 23.3 | 1.96 | 51.2 | 0.13 | 23.4 | 0.00 | 1.24 | 0.02 | 0.09 | 16.4 | 6.8 | 10.4 | 0.05 | 4.4 | 0.69 | 0.92 |
| crowd1_shards to exact | slow (174) | 13.9 | 7.2 | 60.4 | 0.00 | 18.6 | 0.00 | 1.03 | 0.01 | 0.08 | 9.6 | 5.8 | 9.3 | 0.04 | 5.1 | 0.45 | 0.42 |
| crowd1_shards to exact | cheap (148) | 9.0 | 13.5 | 71.1 | 0.00 | 6.4 | 0.00 | 1.61 | 0.00 | 0.22 | 6.2 | 5.4 | 8.1 | 0.04 | 4.2 | 0.34 | 0.10 |
| crowd1_shards to exact | relays (64) | 47.3 | 0.16 | 16.4 | 7.5 | 28.6 | 0.00 | 6.5 | 0.09 | 0.75 | 19.3 | 18.4 | 19.9 | 0.11 | 7.7 | 1.56 | 20.1 |
| crowd1_others to ready | all (496) | 12.9 | 3.1 | 2.78 | 0.92 | 80.3 | 0.01 | 1.13 | 15.2 | 1.54 | 6.5 | 6.4 | 10.2 | 0.05 | 4.1 | 0.60 | 3.4 |
| crowd1_others to ready | fast (3) | 67.9 | 0.00 | 1.54 | 3.3 | 27.3 | 0.00 | 2.84 | 57.0 | 10.3 | 30.5 | 15.4 | 21.5 | 1.09 | 8.1 | 1.18 | 56.2 |
| crowd1_others to ready | standard (107) | 19.5 | 2.82 | 5.1 | 1.49 | 71.1 | 0.02 | 1.19 | 20.7 | 0.61 | 12.4 | 8.2 | 10.8 | 0.06 | 3.5 | 0.96 | 1.78 |
| crowd1_others to ready | slow (174) | 4.7 | 4.8 | 3.2 | 0.14 | 87.2 | 0.02 | 0.06 | 11.0 | 0.08 | 3.1 | 4.1 | 8.2 | 0.01 | 3.7 | 0.37 | 0.24 |
| crowd1_others to ready | cheap (148) | 0.92 | 2.77 | 1.30 | 0.03 | 95.0 | 0.00 | 0.00 | 4.5 | 0.31 | 0.65 | 2.69 | 6.9 | 0.00 | 3.7 | 0.10 | 0.10 |
| crowd1_others to ready | relays (64) | 49.4 | 0.24 | 1.24 | 4.0 | 45.1 | 0.01 | 6.5 | 39.9 | 9.5 | 17.9 | 18.0 | 22.3 | 0.23 | 6.7 | 1.74 | 20.1 |
| crowd1_others to exact | all (496) | 12.9 | 3.1 | 2.78 | 0.92 | 80.3 | 0.00 | 1.13 | 15.2 | 1.54 | 6.5 | 6.4 | 10.2 | 0.05 | 4.1 | 0.60 | 3.4 |
| crowd1_others to exact | fast (3) | 67.9 | 0.00 | 1.54 | 3.3 | 27.3 | 0.00 | 2.84 | 57.0 | 10.3 | 30.5 | 15.4 | 21.5 | 1.09 | 8.1 | 1.18 | 56.2 |
| crowd1_others to exact | standard (107) | 19.5 | 2.82 | 5.1 | 1.49 | 71.1 | 0.00 | 1.19 | 20.7 | 0.61 | 12.4 | 8.2 | 10.8 | 0.06 | 3.5 | 0.96 | 1.78 |
| crowd1_others to exact | slow (174) | 4.7 | 4.8 | 3.2 | 0.14 | 87.2 | 0.00 | 0.06 | 11.0 | 0.08 | 3.1 | 4.1 | 8.2 | 0.01 | 3.7 | 0.37 | 0.24 |
| crowd1_others to exact | cheap (148) | 0.92 | 2.77 | 1.30 | 0.03 | 95.0 | 0.00 | 0.00 | 4.5 | 0.31 | 0.65 | 2.69 | 6.9 | 0.00 | 3.7 | 0.10 | 0.10 |
| crowd1_others to exact | relays (64) | 49.4 | 0.24 | 1.24 | 4.0 | 45.1 | 0.00 | 6.5 | 39.9 | 9.5 | 17.9 | 18.0 | 22.3 | 0.23 | 6.7 | 1.74 | 20.1 |
| scan 1 | all (496) | 33.6 | 24.8 | 2.08 | 0.00 | 39.6 | 0.00 | 0.47 | 0.00 | 0.22 | 21.8 | 6.0 | 10.4 | 0.92 | 4.8 | 0.07 | 38.8 |
| scan 1 | fast (3) | 77.6 | 0.00 | 0.00 | 0.02 | 22.4 | 0.00 | 3.9 | 0.00 | 0.25 | 48.3 | 9.4 | 13.2 | 2.84 | 7.8 | 0.09 | 103 |
| scan 1 | standard (107) | 51.6 | 10.5 | 1.17 | 0.00 | 36.7 | 0.00 | 0.11 | 0.00 | 0.07 | 36.7 | 6.7 | 10.6 | 1.75 | 3.4 | 0.05 | 75.9 |
| scan 1 | slow (174) | 24.2 | 31.5 | 2.71 | 0.00 | 41.6 | 0.00 | 0.01 | 0.00 | 0.03 | 17.2 | 4.5 | 9.7 | 0.39 | 4.7 | 0.05 | 23.1 |
| scan 1 | cheap (148) | 11.1 | 38.0 | 2.87 | 0.00 | 48.1 | 0.00 | 0.01 | 0.00 | 0.19 | 7.6 | 3.5 | 7.6 | 0.20 | 4.9 | 0.03 | 6.5 |
| scan 1 | relays (64) | 78.6 | 1.23 | 0.11 | 0.00 | 20.0 | 0.00 | 3.2 | 0.00 | 1.07 | 40.8 | 14.9 | 18.6 | 2.59 | 7.0 | 0.23 | 91.5 |
| scan 2 | all (496) | 25.4 | 16.9 | 7.5 | 0.00 | 50.2 | 0.00 | 0.23 | 0.00 | 0.34 | 18.5 | 4.7 | 8.3 | 0.32 | 4.3 | 0.06 | 5.1 |
| scan 2 | fast (3) | 63.9 | 0.00 | 0.00 | 0.02 | 36.1 | 0.00 | 0.69 | 0.00 | 0.00 | 49.7 | 5.1 | 7.9 | 1.60 | 4.2 | 0.05 | 24.6 |
| scan 2 | standard (107) | 37.1 | 10.5 | 4.6 | 0.00 | 47.8 | 0.00 | 0.00 | 0.00 | 0.05 | 30.2 | 4.3 | 8.3 | 0.46 | 2.93 | 0.04 | 6.8 |
| scan 2 | slow (174) | 17.6 | 19.5 | 11.1 | 0.00 | 51.8 | 0.00 | 0.00 | 0.00 | 0.39 | 13.6 | 3.5 | 7.5 | 0.12 | 4.6 | 0.03 | 1.96 |
| scan 2 | cheap (148) | 8.5 | 25.4 | 8.3 | 0.00 | 57.7 | 0.00 | 0.00 | 0.00 | 0.19 | 6.1 | 3.2 | 6.9 | 0.04 | 4.2 | 0.03 | 1.44 |
| scan 2 | relays (64) | 64.4 | 2.05 | 0.80 | 0.01 | 32.8 | 0.00 | 1.78 | 0.00 | 1.03 | 39.3 | 11.8 | 14.1 | 1.23 | 6.3 | 0.21 | 18.6 |
| scan 3 | all (496) | 27.1 | 18.2 | 8.5 | 0.00 | 46.2 | 0.00 | 0.20 | 0.00 | 0.27 | 19.7 | 5.2 | 8.7 | 0.26 | 4.0 | 0.06 | 3.9 |
| scan 3 | fast (3) | 70.5 | 0.00 | 0.00 | 0.00 | 29.5 | 0.00 | 1.62 | 0.00 | 0.22 | 51.2 | 6.6 | 12.6 | 0.59 | 8.0 | 0.08 | 13.0 |
| scan 3 | standard (107) | 40.1 | 10.5 | 6.0 | 0.00 | 43.4 | 0.00 | 0.00 | 0.00 | 0.05 | 32.2 | 4.8 | 8.4 | 0.38 | 3.1 | 0.05 | 5.6 |
| scan 3 | slow (174) | 19.9 | 21.9 | 11.4 | 0.00 | 46.8 | 0.00 | 0.00 | 0.00 | 0.17 | 15.2 | 4.0 | 8.1 | 0.13 | 4.2 | 0.04 | 1.72 |
| scan 3 | cheap (148) | 9.0 | 26.9 | 10.1 | 0.00 | 54.0 | 0.00 | 0.00 | 0.00 | 0.46 | 6.7 | 3.6 | 7.0 | 0.07 | 3.6 | 0.03 | 1.56 |
| scan 3 | relays (64) | 64.9 | 1.87 | 1.49 | 0.01 | 31.7 | 0.00 | 1.47 | 0.00 | 0.45 | 39.4 | 12.5 | 14.6 | 0.80 | 5.9 | 0.22 | 11.9 |
| scan 4 | all (496) | 28.9 | 19.0 | 11.1 | 0.00 | 41.0 | 0.00 | 0.18 | 0.00 | 0.15 | 21.4 | 5.1 | 8.0 | 0.16 | 4.0 | 0.06 | 2.49 |
| scan 4 | fast (3) | 75.9 | 0.00 | 0.00 | 0.00 | 24.1 | 0.00 | 1.29 | 0.00 | 0.00 | 58.5 | 6.5 | 10.0 | 0.45 | 5.8 | 0.09 | 10.3 |
| scan 4 | standard (107) | 43.4 | 11.5 | 8.0 | 0.00 | 37.1 | 0.00 | 0.00 | 0.00 | 0.03 | 35.7 | 4.6 | 7.5 | 0.28 | 2.86 | 0.04 | 3.6 |
| scan 4 | slow (174) | 21.2 | 21.8 | 15.6 | 0.00 | 41.5 | 0.00 | 0.00 | 0.00 | 0.09 | 16.4 | 3.9 | 7.2 | 0.05 | 4.2 | 0.03 | 1.16 |
| scan 4 | cheap (148) | 9.8 | 29.0 | 12.0 | 0.00 | 49.2 | 0.00 | 0.00 | 0.00 | 0.06 | 7.2 | 3.7 | 6.7 | 0.05 | 3.7 | 0.03 | 0.83 |
| scan 4 | relays (64) | 67.5 | 1.81 | 2.31 | 0.00 | 28.4 | 0.00 | 1.34 | 0.00 | 0.78 | 42.1 | 12.4 | 13.6 | 0.51 | 6.0 | 0.22 | 7.6 |
| scan 5 | all (496) | 26.9 | 17.0 | 10.5 | 0.00 | 45.7 | 0.00 | 0.14 | 0.00 | 0.01 | 19.9 | 4.5 | 8.9 | 0.12 | 4.4 | 0.06 | 1.47 |
| scan 5 | fast (3) | 70.8 | 0.00 | 0.00 | 0.01 | 29.2 | 0.00 | 1.25 | 0.00 | 0.00 | 52.2 | 5.7 | 12.5 | 0.21 | 8.3 | 0.09 | 4.5 |
| scan 5 | standard (107) | 39.9 | 9.8 | 8.6 | 0.00 | 41.7 | 0.00 | 0.00 | 0.00 | 0.00 | 32.7 | 4.0 | 8.3 | 0.21 | 2.72 | 0.05 | 2.09 |
| scan 5 | slow (174) | 20.1 | 20.4 | 13.7 | 0.00 | 45.8 | 0.00 | 0.00 | 0.00 | 0.00 | 15.2 | 3.4 | 8.7 | 0.06 | 5.0 | 0.04 | 0.79 |
| scan 5 | cheap (148) | 8.8 | 25.0 | 12.0 | 0.00 | 54.2 | 0.00 | 0.00 | 0.00 | 0.05 | 6.5 | 3.1 | 7.4 | 0.02 | 4.0 | 0.03 | 0.51 |
| scan 5 | relays (64) | 62.9 | 1.88 | 1.89 | 0.02 | 33.3 | 0.00 | 1.05 | 0.00 | 0.00 | 40.3 | 11.6 | 13.5 | 0.33 | 6.2 | 0.22 | 4.3 |
| scan 6 | all (496) | 31.6 | 19.7 | 15.2 | 0.00 | 33.5 | 0.00 | 0.13 | 0.00 | 0.05 | 23.3 | 4.9 | 9.4 | 0.09 | 4.2 | 0.07 | 1.30 |
| scan 6 | fast (3) | 68.0 | 0.00 | 0.08 | 0.01 | 31.9 | 0.00 | 1.47 | 0.00 | 0.00 | 50.7 | 5.8 | 12.7 | 0.00 | 7.4 | 0.10 | 3.3 |
| scan 6 | standard (107) | 49.5 | 10.7 | 10.9 | 0.00 | 28.8 | 0.00 | 0.00 | 0.00 | 0.05 | 39.3 | 4.4 | 10.0 | 0.13 | 3.2 | 0.05 | 1.77 |
| scan 6 | slow (174) | 24.6 | 23.6 | 20.0 | 0.00 | 31.7 | 0.00 | 0.00 | 0.00 | 0.00 | 19.2 | 3.8 | 8.4 | 0.06 | 4.4 | 0.04 | 0.97 |
| scan 6 | cheap (148) | 11.0 | 29.6 | 18.4 | 0.00 | 41.0 | 0.00 | 0.00 | 0.00 | 0.14 | 8.4 | 3.7 | 7.0 | 0.01 | 3.8 | 0.03 | 0.43 |
| scan 6 | relays (64) | 66.2 | 2.13 | 2.45 | 0.00 | 29.2 | 0.00 | 0.97 | 0.00 | 0.00 | 40.4 | 11.7 | 16.0 | 0.26 | 5.8 | 0.26 | 3.4 |

## Why the last were last

| phase | the last tenth | relays | time × | bytes × | CPU × | computing a byte × | busy, % of its time | all busy, p50 | all busy, max | the last | lost meanwhile |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| add | 37 fast, 12 standard | 36 | 1.00 | 0.99 | 1.00 | 1.03 | 37.4 | 32.7 | 48.7 | 121 (standard), busy 33.7 s | 0 |
| synopses | 25 fast, 21 standard, 3 cheap | 30 | 1.03 | 0.90 | 0.99 | 1.15 | 76.4 | 136 | 215 | 140 (fast), busy 187.4 s | 0 |
| choosing again | 42 fast, 7 cheap | 40 | 1.01 | 0.97 | 1.01 | 1.11 | 82.0 | 164 | 237 | 145 (cheap), busy 237.5 s | 0 |
| crowd1 to ready | 31 cheap, 10 slow, 7 fast, 1 standard | 5 | 1.09 | 1.06 | 1.14 | 1.07 | 77.5 | 22.6 | 33.8 | 473 (cheap), busy 33.8 s | 0 |
| crowd1 to exact | 37 cheap, 12 fast | 12 | 1.09 | 1.08 | 1.12 | 1.03 | 100 | 36.4 | 51.5 | 473 (cheap), busy 51.5 s | 0 |
| crowd2 to ready | 28 cheap, 20 fast, 1 standard | 17 | 1.02 | 0.96 | 1.03 | 1.03 | 62.6 | 33.0 | 49.5 | 430 (fast), busy 43.7 s | 0 |
| crowd2 to exact | 38 cheap, 9 fast, 1 slow, 1 standard | 8 | 1.17 | 1.09 | 1.23 | 1.01 | 101 | 49.3 | 68.9 | 63 (cheap), busy 68.9 s | 0 |
| steady to exact | 33 fast, 12 standard, 4 slow | 32 | 1.00 | 1.02 | 1.00 | 0.99 | 14.3 | 15.8 | 25.0 | 480 (fast), busy 16.2 s | 0 |
| crowd3 to ready | 29 fast, 7 standard, 7 cheap, 6 slow | 28 | 1.05 | 1.00 | 1.04 | 1.09 | 62.5 | 24.1 | 43.6 | 290 (fast), busy 35.0 s | 0 |
| crowd3 to exact | 28 fast, 10 standard, 8 slow, 3 cheap | 30 | 1.02 | 1.00 | 1.00 | 1.08 | 78.0 | 37.2 | 54.8 | 204 (slow), busy 43.5 s | 0 |
| crowd1_again to ready | 32 cheap, 12 fast, 3 slow, 2 standard | 11 | 1.22 | 1.09 | 1.28 | 1.18 | 86.7 | 22.4 | 34.9 | 125 (cheap), busy 20.6 s | 0 |
| crowd1_again to exact | 44 cheap, 5 fast | 4 | 1.10 | 1.09 | 1.19 | 1.14 | 101 | 36.5 | 52.2 | 119 (cheap), busy 52.2 s | 0 |
| crowd1_stopping to ready | 31 cheap, 9 standard, 5 slow, 4 fast | 4 | 1.18 | 1.11 | 1.20 | 1.08 | 98.2 | 21.3 | 31.2 | 191 (standard), busy 22.4 s | 0 |
| crowd1_stopping to exact | 31 cheap, 9 standard, 5 slow, 4 fast | 4 | 1.18 | 1.11 | 1.20 | 1.08 | 98.2 | 21.3 | 31.2 | 191 (standard), busy 22.4 s | 0 |
| crowd1_shards to ready | 37 cheap, 5 fast, 5 slow, 2 standard | 5 | 1.19 | 1.17 | 1.23 | 1.10 | 86.8 | 20.4 | 30.4 | 370 (fast), busy 21.2 s | 0 |
| crowd1_shards to exact | 40 cheap, 8 fast, 1 standard | 8 | 1.13 | 1.11 | 1.18 | 1.10 | 101 | 34.4 | 50.3 | 339 (cheap), busy 50.3 s | 0 |
| crowd1_others to ready | 23 fast, 13 standard, 7 slow, 2 cheap | 23 | 0.91 | 0.92 | 0.91 | 1.09 | 31.5 | 0.51 | 3.9 | 170 (fast), busy 1.8 s | 0 |
| crowd1_others to exact | 23 fast, 13 standard, 7 slow, 2 cheap | 23 | 0.91 | 0.92 | 0.91 | 1.09 | 31.5 | 0.51 | 3.9 | 170 (fast), busy 1.8 s | 0 |
| scan 1 | 30 fast, 8 standard, 7 cheap, 4 slow | 31 | 1.16 | 0.97 | 1.10 | 1.44 | 74.8 | 1.16 | 2.74 | 340 (fast), busy 2.7 s | 0 |
| scan 2 | 19 fast, 14 slow, 13 standard, 3 cheap | 20 | 1.17 | 1.02 | 1.17 | 1.44 | 65.7 | 0.90 | 2.14 | 49 (slow), busy 2.1 s | 0 |
| scan 3 | 22 fast, 11 slow, 8 standard, 8 cheap | 23 | 1.17 | 0.98 | 1.13 | 1.36 | 68.1 | 0.88 | 1.79 | 220 (fast), busy 1.8 s | 0 |
| scan 4 | 21 fast, 11 standard, 10 slow, 7 cheap | 23 | 1.06 | 0.97 | 1.05 | 1.16 | 66.5 | 0.86 | 1.40 | 30 (fast), busy 1.4 s | 0 |
| scan 5 | 17 standard, 14 fast, 12 slow, 6 cheap | 16 | 1.08 | 0.93 | 1.08 | 1.27 | 61.4 | 0.85 | 1.41 | 34 (standard), busy 1.4 s | 0 |
| scan 6 | 16 standard, 12 fast, 11 slow, 10 cheap | 16 | 1.03 | 0.93 | 1.07 | 1.23 | 71.0 | 0.82 | 0.98 | 280 (fast), busy 1.0 s | 0 |

## Coordinators and the client: percent of a core, mean/peak

| phase | host | machine | etcd | front | gateway | planner | planner executors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| add | node0 | 16/61 | 10/17 | 52/129 | 0/2 0/1 0/2 | 3/69 3/79 3/74 3/81 | 0/16 0/13 0/12 0/16 |
| add | node1 | 10/58 | 8/13 | 23/117 | 0/1 0/1 0/2 | 3/93 3/85 3/93 3/84 | 0/18 0/13 0/15 0/13 |
| add | node2 | 13/34 | 7/12 | 47/162 | 0/1 0/1 0/1 | 2/44 2/45 2/46 2/49 | 0/6 0/8 0/7 0/7 |
| add | client | 0/1 |  | 0/1 |  |  |  |
| synopses | node0 | 10/27 | 11/18 | 20/96 | 0/2 0/2 0/1 | 2/14 2/15 2/15 2/15 | 0/2 0/4 0/3 0/3 |
| synopses | node1 | 13/24 | 10/18 | 38/109 | 0/1 0/1 0/2 | 2/14 2/17 2/18 2/18 | 0/5 0/5 0/7 0/4 |
| synopses | node2 | 7/20 | 9/19 | 12/48 | 0/2 0/1 0/2 | 2/13 1/13 2/15 1/14 | 0/4 0/3 0/3 0/5 |
| synopses | client | 0/4 |  | 0/4 |  |  |  |
| choosing again | node0 | 10/40 | 9/20 | 26/102 | 0/2 0/2 0/1 | 2/33 2/43 2/45 2/41 | 0/17 0/9 0/20 0/14 |
| choosing again | node1 | 9/37 | 10/17 | 16/86 | 0/1 0/2 0/1 | 2/32 2/36 2/35 2/35 | 0/21 0/18 0/18 0/20 |
| choosing again | node2 | 14/44 | 10/23 | 45/122 | 0/2 0/1 0/2 | 2/37 2/39 2/38 2/36 | 0/23 0/19 0/23 0/20 |
| choosing again | client | 0/3 |  | 0/17 |  |  |  |
| crowd1 to ready | node0 | 22/60 | 19/30 | 31/104 | 3/32 3/33 2/21 | 13/37 11/35 12/45 14/44 | 7/60 6/57 6/54 6/55 |
| crowd1 to ready | node1 | 22/79 | 20/33 | 25/75 | 2/37 3/27 2/32 | 11/47 12/51 8/44 17/92 | 4/62 5/69 5/78 15/109 |
| crowd1 to ready | node2 | 23/68 | 18/29 | 29/99 | 3/32 3/33 2/26 | 14/39 12/41 14/42 15/43 | 6/51 6/56 5/60 6/66 |
| crowd1 to ready | client | 8/60 |  | 0/1 |  |  |  |
| crowd1 to exact | node0 | 18/60 | 16/30 | 26/104 | 2/32 2/33 2/21 | 10/37 8/35 9/45 10/44 | 5/60 4/57 4/54 5/55 |
| crowd1 to exact | node1 | 18/79 | 18/33 | 21/75 | 2/37 2/27 2/32 | 9/47 9/51 7/44 13/92 | 3/62 4/69 4/78 11/109 |
| crowd1 to exact | node2 | 18/68 | 16/29 | 24/99 | 2/32 2/33 2/26 | 11/39 10/41 11/42 11/43 | 4/51 4/56 4/60 4/66 |
| crowd1 to exact | client | 7/60 |  | 1/32 |  |  |  |
| crowd2 to ready | node0 | 20/78 | 18/31 | 36/113 | 2/26 3/34 3/30 | 11/45 8/42 11/48 9/42 | 4/63 3/59 4/73 3/57 |
| crowd2 to ready | node1 | 20/80 | 20/40 | 29/96 | 3/35 2/28 2/28 | 8/40 12/53 9/41 10/55 | 3/57 4/65 4/62 4/77 |
| crowd2 to ready | node2 | 23/79 | 19/32 | 32/98 | 3/30 3/29 2/25 | 10/45 14/53 10/50 17/53 | 3/55 5/65 4/60 7/92 |
| crowd2 to ready | client | 7/56 |  | 0/1 |  |  |  |
| crowd2 to exact | node0 | 20/78 | 18/31 | 35/113 | 2/26 3/34 3/30 | 10/45 8/42 11/48 9/42 | 4/63 2/59 4/73 3/57 |
| crowd2 to exact | node1 | 20/80 | 20/40 | 29/96 | 3/35 2/28 3/28 | 8/40 12/53 8/41 9/55 | 3/57 4/65 4/62 3/77 |
| crowd2 to exact | node2 | 22/79 | 19/32 | 32/98 | 2/30 3/29 2/25 | 9/45 13/53 10/50 16/53 | 3/55 4/65 3/60 7/92 |
| crowd2 to exact | client | 7/56 |  | 0/1 |  |  |  |
| steady to exact | node0 | 10/25 | 12/42 | 20/96 | 0/3 1/5 1/17 | 1/3 2/19 4/15 2/4 | 0/2 1/9 1/11 0/2 |
| steady to exact | node1 | 9/33 | 12/42 | 15/109 | 1/3 0/3 1/16 | 1/9 5/43 2/14 1/3 | 0/5 1/10 1/5 0/4 |
| steady to exact | node2 | 9/30 | 11/33 | 15/99 | 1/9 1/22 1/4 | 2/10 2/16 1/3 4/18 | 0/6 0/7 0/1 1/8 |
| steady to exact | client | 2/12 |  | 0/2 |  |  |  |
| crowd3 to ready | node0 | 25/54 | 20/32 | 29/90 | 2/27 2/34 2/30 | 20/106 11/49 11/37 14/81 | 18/97 4/44 4/33 13/94 |
| crowd3 to ready | node1 | 19/82 | 18/29 | 18/68 | 2/28 2/28 2/30 | 10/49 11/51 15/104 10/52 | 3/66 4/54 15/101 3/71 |
| crowd3 to ready | node2 | 20/81 | 16/29 | 19/67 | 2/35 2/34 2/26 | 11/64 17/111 10/48 9/52 | 4/65 13/103 4/64 3/65 |
| crowd3 to ready | client | 4/47 |  | 0/1 |  |  |  |
| crowd3 to exact | node0 | 25/54 | 19/32 | 28/90 | 2/27 2/34 2/30 | 19/106 11/49 11/37 14/81 | 17/97 4/44 4/33 13/94 |
| crowd3 to exact | node1 | 19/82 | 18/29 | 18/68 | 2/28 2/28 2/30 | 10/49 11/51 14/104 10/52 | 3/66 4/54 14/101 3/71 |
| crowd3 to exact | node2 | 20/81 | 16/29 | 19/67 | 2/35 2/34 2/26 | 11/64 16/111 10/48 9/52 | 4/65 13/103 4/64 3/65 |
| crowd3 to exact | client | 4/47 |  | 0/1 |  |  |  |
| crowd1_again to ready | node0 | 26/68 | 21/38 | 33/106 | 2/25 2/30 3/36 | 16/54 12/40 16/42 16/47 | 6/59 6/56 7/55 16/102 |
| crowd1_again to ready | node1 | 25/74 | 23/37 | 27/80 | 3/35 2/28 3/26 | 14/59 17/52 15/51 16/56 | 5/49 7/66 6/64 5/52 |
| crowd1_again to ready | node2 | 21/84 | 20/31 | 25/71 | 3/28 3/32 2/29 | 16/57 10/54 15/51 12/54 | 6/67 4/74 4/64 5/76 |
| crowd1_again to ready | client | 5/50 |  | 0/1 |  |  |  |
| crowd1_again to exact | node0 | 21/68 | 19/38 | 29/106 | 2/25 2/30 2/36 | 13/54 9/40 12/42 12/47 | 4/59 4/56 5/55 12/102 |
| crowd1_again to exact | node1 | 21/74 | 21/37 | 23/80 | 2/35 2/28 3/26 | 11/59 14/52 11/51 12/56 | 4/49 5/66 4/64 4/52 |
| crowd1_again to exact | node2 | 18/84 | 18/31 | 22/71 | 2/28 2/32 2/29 | 13/57 8/54 11/51 9/54 | 4/67 3/74 3/64 4/76 |
| crowd1_again to exact | client | 4/50 |  | 0/1 |  |  |  |
| crowd1_stopping to ready | node0 | 26/83 | 22/34 | 36/104 | 3/31 3/29 3/30 | 12/50 14/56 17/47 17/60 | 6/56 7/74 6/58 9/72 |
| crowd1_stopping to ready | node1 | 24/75 | 22/34 | 28/93 | 2/20 3/27 3/29 | 13/49 14/52 15/53 15/48 | 6/61 6/48 7/64 6/48 |
| crowd1_stopping to ready | node2 | 18/83 | 19/34 | 24/67 | 2/27 2/26 2/26 | 9/49 10/45 12/59 9/65 | 3/65 5/59 4/49 5/69 |
| crowd1_stopping to ready | client | 6/43 |  | 0/1 |  |  |  |
| crowd1_stopping to exact | node0 | 26/83 | 22/34 | 36/104 | 3/31 3/29 3/30 | 12/50 14/56 17/47 17/60 | 6/56 7/74 6/58 9/72 |
| crowd1_stopping to exact | node1 | 24/75 | 22/34 | 28/93 | 2/20 3/27 3/29 | 13/49 14/52 15/53 15/48 | 6/61 6/48 7/64 6/48 |
| crowd1_stopping to exact | node2 | 18/83 | 19/34 | 24/67 | 2/27 2/26 2/26 | 9/49 10/45 12/59 9/65 | 3/65 5/59 4/49 5/69 |
| crowd1_stopping to exact | client | 6/43 |  | 0/1 |  |  |  |
| crowd1_shards to ready | node0 | 21/50 | 22/31 | 29/76 | 2/11 3/16 2/11 | 13/46 13/51 15/58 11/41 | 3/35 4/40 4/38 4/37 |
| crowd1_shards to ready | node1 | 21/52 | 20/34 | 21/76 | 2/13 2/14 2/15 | 11/40 10/42 16/98 12/41 | 3/33 3/36 15/107 3/33 |
| crowd1_shards to ready | node2 | 16/52 | 16/25 | 20/91 | 2/15 1/11 2/14 | 9/40 9/40 10/34 9/45 | 2/32 3/32 4/37 3/37 |
| crowd1_shards to ready | client | 3/23 |  | 0/1 |  |  |  |
| crowd1_shards to exact | node0 | 19/50 | 21/36 | 28/92 | 1/11 2/16 1/11 | 9/46 10/51 10/58 8/41 | 2/35 2/40 2/38 3/37 |
| crowd1_shards to exact | node1 | 17/52 | 18/36 | 19/76 | 2/13 1/14 2/15 | 8/40 7/42 11/98 10/41 | 2/33 2/36 10/107 2/33 |
| crowd1_shards to exact | node2 | 14/52 | 15/28 | 18/91 | 2/15 1/11 2/14 | 7/40 7/40 8/34 7/45 | 2/32 2/32 2/37 2/37 |
| crowd1_shards to exact | client | 3/23 |  | 1/25 |  |  |  |
| crowd1_others to ready | node0 | 40/61 | 27/33 | 48/61 | 6/22 8/26 9/29 | 18/36 27/41 21/36 22/41 | 21/48 32/56 27/59 28/69 |
| crowd1_others to ready | node1 | 36/77 | 23/33 | 40/82 | 7/25 6/20 6/22 | 16/40 22/46 16/40 16/44 | 21/65 26/65 22/58 19/58 |
| crowd1_others to ready | node2 | 32/64 | 21/34 | 36/68 | 5/17 6/22 6/20 | 18/38 20/45 15/39 13/34 | 18/48 22/47 19/59 16/53 |
| crowd1_others to ready | client | 16/39 |  | 0/1 |  |  |  |
| crowd1_others to exact | node0 | 40/61 | 27/33 | 48/61 | 6/22 8/26 9/29 | 18/36 27/41 21/36 22/41 | 21/48 32/56 27/59 28/69 |
| crowd1_others to exact | node1 | 36/77 | 23/33 | 40/82 | 7/25 6/20 6/22 | 16/40 22/46 16/40 16/44 | 21/65 26/65 22/58 19/58 |
| crowd1_others to exact | node2 | 32/64 | 21/34 | 36/68 | 5/17 6/22 6/20 | 18/38 20/45 15/39 13/34 | 18/48 22/47 19/59 16/53 |
| crowd1_others to exact | client | 16/39 |  | 0/1 |  |  |  |
| scan 1 | node0 | 14/16 | 10/13 | 14/20 | 2/5 0/1 0/1 | 2/2 2/2 48/62 2/3 | 0/0 0/0 10/15 0/0 |
| scan 1 | node1 | 8/9 | 10/12 | 14/22 | 0/1 0/0 0/1 | 2/3 2/2 2/2 2/2 | 0/0 0/0 0/0 0/0 |
| scan 1 | node2 | 22/33 | 8/10 | 78/109 | 0/0 0/0 0/0 | 2/2 2/2 2/2 2/2 | 0/1 0/0 0/0 0/0 |
| scan 1 | client | 0/0 |  | 0/1 |  |  |  |
| scan 2 | node0 | 5/6 | 8/10 | 12/16 | 0/1 0/0 0/0 | 1/2 2/2 2/3 1/2 | 0/0 0/0 0/1 0/0 |
| scan 2 | node1 | 17/24 | 11/13 | 8/9 | 0/0 0/1 0/0 | 2/2 48/71 2/2 2/2 | 0/0 17/32 0/0 0/0 |
| scan 2 | node2 | 20/24 | 8/11 | 126/156 | 0/0 0/0 0/0 | 2/3 2/2 2/2 2/3 | 0/0 0/0 0/1 0/0 |
| scan 2 | client | 0/0 |  | 0/1 |  |  |  |
| scan 3 | node0 | 6/6 | 11/12 | 12/12 | 0/0 0/0 0/0 | 2/2 1/2 2/2 2/2 | 0/0 0/0 0/1 0/0 |
| scan 3 | node1 | 18/21 | 13/14 | 30/57 | 0/0 1/1 0/0 | 2/2 40/60 2/2 2/2 | 0/0 16/24 0/0 0/0 |
| scan 3 | node2 | 19/20 | 10/11 | 107/108 | 0/1 0/0 0/1 | 1/2 2/2 1/2 1/2 | 0/0 0/0 0/0 0/0 |
| scan 3 | client | 0/0 |  | 1/1 |  |  |  |
| scan 4 | node0 | 9/11 | 10/11 | 34/46 | 1/1 0/0 0/0 | 2/2 2/2 2/2 2/2 | 0/0 0/0 0/0 0/0 |
| scan 4 | node1 | 15/17 | 12/13 | 12/14 | 0/0 0/1 0/0 | 2/2 37/42 2/2 2/2 | 0/0 15/24 0/0 0/0 |
| scan 4 | node2 | 18/18 | 10/10 | 104/106 | 0/0 0/1 0/0 | 2/2 2/2 2/2 2/2 | 0/0 0/0 0/0 0/0 |
| scan 4 | client | 0/0 |  | 1/1 |  |  |  |
| scan 5 | node0 | 8/9 | 11/12 | 23/27 | 0/1 0/1 1/1 | 2/3 2/3 2/2 2/2 | 0/0 0/0 0/0 0/0 |
| scan 5 | node1 | 14/17 | 12/12 | 10/12 | 0/1 1/1 0/1 | 2/2 38/46 2/2 2/3 | 0/0 19/31 0/1 0/0 |
| scan 5 | node2 | 19/20 | 11/12 | 103/104 | 0/0 0/1 0/0 | 2/2 2/2 2/2 2/2 | 0/0 0/0 0/0 0/0 |
| scan 5 | client | 0/0 |  | 2/2 |  |  |  |
| scan 6 | node0 | 9/10 | 12/13 | 16/20 | 0/0 0/0 0/0 | 2/2 2/2 2/2 2/3 | 0/0 0/0 0/0 0/0 |
| scan 6 | node1 | 15/16 | 13/15 | 14/20 | 0/0 0/0 0/0 | 2/2 41/46 2/3 2/2 | 0/0 19/24 0/0 0/0 |
| scan 6 | node2 | 18/19 | 10/11 | 104/104 | 0/0 0/0 0/0 | 2/2 1/2 2/2 2/3 | 0/0 0/0 0/0 0/0 |
| scan 6 | client | 0/0 |  | 0/1 |  |  |  |

## The pool until p95

| load | p95 | limit | tasks slower than their class | dear jobs ready before cheap | jobs not ready by p95 | exact work | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 24.6 | 7.0 | 3.7 | 0.96 | 8.9 | 3.7 | 0.37 |
| crowd2 | 33.1 | 7.8 | 5.9 | 2.20 | 12.7 | 4.3 | 0.24 |
| crowd3 | 25.6 | 5.6 | 4.7 | 0.82 | 8.8 | 5.4 | 0.34 |
| crowd1_again | 22.8 | 6.5 | 2.74 | 0.52 | 9.5 | 3.1 | 0.34 |
| crowd1_stopping | 19.3 | 6.4 | 2.45 | 0.83 | 8.8 | 0.00 | 0.76 |
| crowd1_shards | 25.3 | 8.3 | 2.76 | 2.17 | 6.6 | 5.0 | 0.48 |
| crowd1_others | 3.2 | 0.28 | 0.31 | 0.11 | 0.57 | 0.00 | 1.97 |

## Urgent work by class

| load | machines | read, GB | due | took | took, max | computing / CPU | held up, of the middle fifth | held up, of the slowest fifth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | cheap (148) | 0.46 | 18.8 | 24.2 | 33.8 | 1.42 | 4 | 3 |
| crowd1 | fast (3) | 3.2 | 16.0 | 32.0 | 32.8 | 2.15 | 1 | 6 |
| crowd1 | fast, relay (47) | 1.74 | 8.8 | 25.4 | 31.2 | 2.88 | 111 | 111 |
| crowd1 | slow (174) | 0.89 | 17.9 | 21.7 | 27.5 | 1.40 | 1 | 0 |
| crowd1 | standard (107) | 1.82 | 18.2 | 22.4 | 25.9 | 1.47 | 2 | 0 |
| crowd1 | standard, relay (17) | 1.44 | 14.4 | 21.6 | 24.3 | 2.06 | 1 | 0 |
| crowd2 | cheap (148) | 0.61 | 24.5 | 32.0 | 46.2 | 1.46 | 5 | 11 |
| crowd2 | fast (3) | 4.2 | 20.9 | 41.8 | 43.7 | 2.09 | 3 | 8 |
| crowd2 | fast, relay (47) | 2.26 | 12.1 | 38.0 | 49.5 | 2.93 | 95 | 89 |
| crowd2 | slow (174) | 1.17 | 23.4 | 32.7 | 40.4 | 1.45 | 4 | 3 |
| crowd2 | standard (107) | 2.37 | 23.7 | 33.3 | 41.3 | 1.59 | 7 | 7 |
| crowd2 | standard, relay (17) | 1.96 | 19.6 | 32.8 | 38.0 | 2.10 | 6 | 2 |
| crowd3 | cheap (148) | 0.39 | 19.7 | 25.5 | 37.6 | 1.38 | 5 | 22 |
| crowd3 | fast (3) | 2.72 | 14.6 | 33.2 | 33.3 | 2.04 | 4 | 0 |
| crowd3 | fast, relay (47) | 1.77 | 11.9 | 33.3 | 43.6 | 2.64 | 81 | 93 |
| crowd3 | slow (174) | 0.76 | 17.0 | 24.0 | 34.0 | 1.42 | 4 | 4 |
| crowd3 | standard (107) | 1.53 | 15.5 | 22.2 | 26.9 | 1.49 | 2 | 0 |
| crowd3 | standard, relay (17) | 1.33 | 13.4 | 21.6 | 34.5 | 2.02 | 11 | 1 |
| crowd1_again | cheap (148) | 0.50 | 20.2 | 25.0 | 34.9 | 1.43 | 5 | 8 |
| crowd1_again | fast (3) | 3.1 | 15.6 | 31.4 | 33.3 | 2.10 | 2 | 3 |
| crowd1_again | fast, relay (47) | 1.69 | 8.4 | 22.7 | 30.7 | 2.54 | 90 | 103 |
| crowd1_again | slow (174) | 0.95 | 18.9 | 21.9 | 28.7 | 1.40 | 5 | 1 |
| crowd1_again | standard (107) | 1.87 | 18.7 | 21.9 | 24.7 | 1.49 | 5 | 1 |
| crowd1_again | standard, relay (17) | 1.47 | 14.7 | 20.0 | 30.9 | 2.14 | 13 | 4 |
| crowd1_stopping | cheap (148) | 0.47 | 18.8 | 22.5 | 31.2 | 1.48 | 10 | 11 |
| crowd1_stopping | fast (3) | 3.1 | 15.6 | 26.4 | 26.4 | 2.28 | 1 | 3 |
| crowd1_stopping | fast, relay (47) | 1.80 | 9.0 | 21.8 | 28.1 | 2.75 | 98 | 92 |
| crowd1_stopping | slow (174) | 0.91 | 18.2 | 20.8 | 27.4 | 1.46 | 4 | 1 |
| crowd1_stopping | standard (107) | 1.84 | 18.4 | 21.2 | 25.7 | 1.49 | 2 | 7 |
| crowd1_stopping | standard, relay (17) | 1.47 | 14.7 | 20.0 | 27.6 | 2.20 | 5 | 6 |
| crowd1_shards | cheap (148) | 0.43 | 17.3 | 21.1 | 29.1 | 1.41 | 2 | 9 |
| crowd1_shards | fast (3) | 3.1 | 15.6 | 22.9 | 23.7 | 1.89 | 0 | 0 |
| crowd1_shards | fast, relay (47) | 1.73 | 8.6 | 19.9 | 23.8 | 2.55 | 27 | 11 |
| crowd1_shards | slow (174) | 0.88 | 17.7 | 20.3 | 27.5 | 1.38 | 3 | 7 |
| crowd1_shards | standard (107) | 1.80 | 18.0 | 20.5 | 30.4 | 1.37 | 1 | 7 |
| crowd1_shards | standard, relay (17) | 1.46 | 14.6 | 18.6 | 23.9 | 1.94 | 1 | 0 |
| crowd1_others | cheap (148) | 0.00 | 0.15 | 0.16 | 0.84 | 1.33 | 1 | 0 |
| crowd1_others | fast (3) | 0.13 | 1.14 | 2.69 | 3.2 | 1.90 | 6 | 4 |
| crowd1_others | fast, relay (47) | 0.06 | 0.77 | 2.22 | 3.9 | 2.40 | 32 | 40 |
| crowd1_others | slow (174) | 0.01 | 0.37 | 0.42 | 1.66 | 1.37 | 5 | 3 |
| crowd1_others | standard (107) | 0.05 | 0.77 | 0.93 | 2.15 | 1.45 | 36 | 23 |
| crowd1_others | standard, relay (17) | 0.04 | 0.67 | 0.84 | 2.09 | 1.73 | 4 | 4 |

## Who held up the slow jobs

| load | worker | jobs | busy, s | its class, s | bytes × | CPU × | computing, s | of which CPU | on disk, s | messages, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | 290 (fast, relay) | 24 of 120 | 31.2 | 25.5 | 0.76 | 0.71 | 29.4 | 5.6 | 0.08 | 11.9 |
| crowd1 | 90 (fast, relay) | 15 of 120 | 24.7 | 25.5 | 0.98 | 0.90 | 22.2 | 7.2 | 0.11 | 9.5 |
| crowd1 | 160 (fast, relay) | 12 of 120 | 27.6 | 25.5 | 0.99 | 1.01 | 25.7 | 8.0 | 0.08 | 10.3 |
| crowd1 | 300 (fast, relay) | 10 of 120 | 27.4 | 25.5 | 0.86 | 0.95 | 25.8 | 7.5 | 0.14 | 9.4 |
| crowd1 | 190 (fast, relay) | 8 of 120 | 26.1 | 25.5 | 0.89 | 0.92 | 23.8 | 7.3 | 0.13 | 9.9 |
| crowd2 | 290 (fast, relay) | 15 of 120 | 49.5 | 38.2 | 0.80 | 0.87 | 47.2 | 10.6 | 0.01 | 17.0 |
| crowd2 | 180 (fast, relay) | 9 of 120 | 39.1 | 38.2 | 0.98 | 0.96 | 36.0 | 11.7 | 0.06 | 16.0 |
| crowd2 | 260 (fast, relay) | 8 of 120 | 41.6 | 38.2 | 0.81 | 0.94 | 39.4 | 11.5 | 0.02 | 15.5 |
| crowd2 | 370 (fast, relay) | 5 of 120 | 39.8 | 38.2 | 0.94 | 0.92 | 36.4 | 11.2 | 0.08 | 16.7 |
| crowd2 | 50 (fast, relay) | 5 of 120 | 36.9 | 38.2 | 1.02 | 0.96 | 33.0 | 11.6 | 0.23 | 13.8 |
| crowd3 | 240 (fast, relay) | 12 of 120 | 38.2 | 33.2 | 0.58 | 0.72 | 37.6 | 8.5 | 0.04 | 18.3 |
| crowd3 | 290 (fast, relay) | 12 of 120 | 35.0 | 33.2 | 0.59 | 0.75 | 33.6 | 9.0 | 0.13 | 17.7 |
| crowd3 | 400 (fast, relay) | 11 of 120 | 39.0 | 33.2 | 0.99 | 1.20 | 38.0 | 14.2 | 0.11 | 16.4 |
| crowd3 | 190 (fast, relay) | 11 of 120 | 37.3 | 33.2 | 0.75 | 1.00 | 36.6 | 11.9 | 0.06 | 17.6 |
| crowd3 | 140 (fast, relay) | 8 of 120 | 40.0 | 33.2 | 0.83 | 1.13 | 39.4 | 13.5 | 0.08 | 17.3 |
| crowd1_again | 290 (fast, relay) | 18 of 120 | 30.7 | 22.7 | 0.90 | 1.09 | 28.9 | 8.0 | 0.13 | 9.7 |
| crowd1_again | 160 (fast, relay) | 13 of 120 | 26.5 | 22.7 | 0.80 | 0.80 | 24.3 | 5.9 | 0.06 | 9.0 |
| crowd1_again | 400 (fast, relay) | 11 of 120 | 26.4 | 22.7 | 0.98 | 1.10 | 24.0 | 8.2 | 0.09 | 7.9 |
| crowd1_again | 30 (fast, relay) | 6 of 120 | 28.4 | 22.7 | 0.73 | 0.83 | 26.4 | 6.1 | 0.14 | 7.7 |
| crowd1_again | 460 (fast, relay) | 6 of 120 | 27.8 | 22.7 | 1.08 | 1.23 | 25.4 | 9.1 | 0.08 | 7.5 |
| crowd1_stopping | 130 (fast, relay) | 20 of 120 | 23.9 | 21.9 | 0.86 | 0.87 | 21.9 | 6.1 | 0.05 | 7.8 |
| crowd1_stopping | 290 (fast, relay) | 18 of 120 | 27.5 | 21.9 | 0.83 | 1.02 | 25.3 | 7.1 | 0.02 | 7.6 |
| crowd1_stopping | 30 (fast, relay) | 13 of 120 | 28.1 | 21.9 | 0.98 | 1.29 | 26.1 | 9.0 | 0.02 | 7.1 |
| crowd1_stopping | 57 (standard) | 7 of 120 | 25.7 | 21.1 | 0.45 | 0.89 | 22.0 | 4.3 | 0.01 | 3.8 |
| crowd1_stopping | 341 (standard, relay) | 5 of 120 | 27.6 | 21.1 | 0.74 | 1.31 | 20.8 | 6.4 | 0.00 | 7.6 |
| crowd1_shards | 204 (slow) | 8 of 35 | 27.5 | 20.3 | 1.17 | 1.87 | 7.9 | 4.6 | 0.02 | 3.2 |
| crowd1_shards | 191 (standard) | 7 of 35 | 30.4 | 20.4 | 1.04 | 1.20 | 20.0 | 5.5 | 0.00 | 2.35 |
| crowd1_shards | 473 (cheap) | 6 of 35 | 28.9 | 21.1 | 1.41 | 1.48 | 2.92 | 2.25 | 0.01 | 1.70 |
| crowd1_shards | 90 (fast, relay) | 3 of 35 | 20.0 | 19.9 | 0.81 | 0.71 | 17.1 | 4.6 | 0.04 | 6.6 |
| crowd1_shards | 330 (fast, relay) | 2 of 35 | 21.7 | 19.9 | 1.00 | 1.02 | 19.3 | 6.6 | 0.06 | 6.8 |
| crowd1_others | 440 (fast, relay) | 5 of 86 | 1.46 | 2.25 | 0.63 | 0.88 | 1.46 | 0.68 | 0.00 | 1.06 |
| crowd1_others | 250 (fast, relay) | 5 of 86 | 2.79 | 2.25 | 0.87 | 1.39 | 2.79 | 1.08 | 0.01 | 1.71 |
| crowd1_others | 130 (fast, relay) | 4 of 86 | 2.37 | 2.25 | 1.45 | 1.37 | 2.37 | 1.07 | 0.02 | 1.19 |
| crowd1_others | 426 (standard) | 3 of 86 | 0.95 | 0.93 | 1.19 | 1.15 | 0.69 | 0.49 | 0.01 | 0.42 |
| crowd1_others | 430 (fast) | 3 of 86 | 3.2 | 2.25 | 1.45 | 1.21 | 3.2 | 0.94 | 0.05 | 1.65 |

## Requests

| load | path | jobs | ready p50 | ready p95 | ready p99 | ready p100 | exact p50 | exact p99 | exact p100 | pool s to ready | of the cheapest 95% | to exact | ready early | failed | checked | wrong | held | bounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | all | 600 | 5.0 | 24.6 | 31.2 | 39.9 | 5.1 | 42.8 | 52.9 | 23.6 | 10.7 | 34.6 | 51 | 0 | 19 | 0 | 1438 | 1506 |
| crowd1 | files | 96 | 5.2 | 13.0 | 17.7 | 17.7 | 5.2 | 17.7 | 17.7 | 1.44 | 0.64 | 1.44 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1 | pruned | 54 | 1.89 | 2.54 | 2.61 | 2.61 | 1.89 | 2.61 | 2.61 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1 | rollups | 278 | 4.1 | 9.0 | 12.2 | 13.9 | 4.1 | 12.2 | 13.9 | 1.10 | 0.69 | 1.10 | 0 | 0 | 11 | 0 | 0 | 0 |
| crowd1 | shards | 172 | 16.3 | 30.0 | 35.9 | 39.9 | 20.6 | 52.0 | 52.9 | 21.1 | 12.2 | 32.1 | 51 | 0 | 5 | 0 | 1438 | 1506 |
| crowd2 | all | 600 | 5.9 | 33.1 | 53.3 | 61.3 | 6.2 | 63.6 | 69.9 | 35.4 | 13.7 | 48.1 | 53 | 0 | 16 | 0 | 1814 | 1891 |
| crowd2 | files | 125 | 5.5 | 10.1 | 21.3 | 27.8 | 5.5 | 21.3 | 27.8 | 1.91 | 0.72 | 1.91 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd2 | pruned | 36 | 1.24 | 1.93 | 1.93 | 1.93 | 1.24 | 1.93 | 1.93 | 0.00 | 0.00 | 0.00 | 0 | 0 | 1 | 0 | 0 | 0 |
| crowd2 | rollups | 262 | 5.0 | 9.5 | 14.6 | 50.3 | 5.0 | 14.6 | 50.3 | 4.0 | 0.79 | 4.0 | 1 | 0 | 8 | 0 | 2 | 2 |
| crowd2 | shards | 177 | 17.0 | 47.3 | 56.6 | 61.3 | 23.8 | 69.4 | 69.9 | 29.5 | 20.1 | 42.2 | 52 | 0 | 3 | 0 | 1812 | 1889 |
| steady | all | 240 | 0.24 | 1.35 | 2.20 | 15.2 | 0.24 | 5.2 | 15.2 | 13.8 | 3.8 | 16.1 | 13 | 0 | 7 | 0 | 32 | 32 |
| steady | files | 33 | 0.26 | 0.75 | 1.51 | 1.51 | 0.26 | 1.51 | 1.51 | 0.26 | 0.13 | 0.26 | 0 | 0 | 1 | 0 | 0 | 0 |
| steady | pruned | 17 | 0.07 | 0.14 | 0.14 | 0.14 | 0.07 | 0.14 | 0.14 | 0.00 | 0.00 | 0.00 | 0 | 0 | 1 | 0 | 0 | 0 |
| steady | rollups | 120 | 0.16 | 0.65 | 0.83 | 1.60 | 0.16 | 0.83 | 1.60 | 0.42 | 0.27 | 0.42 | 0 | 0 | 4 | 0 | 0 | 0 |
| steady | shards | 70 | 0.55 | 2.05 | 15.2 | 15.2 | 0.67 | 15.2 | 15.2 | 13.1 | 6.1 | 15.4 | 13 | 0 | 1 | 0 | 32 | 32 |
| crowd3 | all | 600 | 5.2 | 25.6 | 39.3 | 77.6 | 5.4 | 52.9 | 77.6 | 27.2 | 10.3 | 38.1 | 51 | 0 | 10 | 0 | 1129 | 1217 |
| crowd3 | files | 104 | 4.9 | 8.6 | 10.0 | 10.1 | 4.9 | 10.0 | 10.1 | 0.59 | 0.45 | 0.59 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd3 | pruned | 71 | 1.46 | 4.7 | 4.7 | 4.7 | 1.46 | 4.7 | 4.7 | 0.00 | 0.00 | 0.00 | 0 | 0 | 2 | 0 | 0 | 0 |
| crowd3 | rollups | 246 | 4.5 | 10.5 | 13.3 | 16.6 | 4.5 | 13.3 | 16.6 | 1.43 | 0.90 | 1.43 | 0 | 0 | 6 | 0 | 0 | 0 |
| crowd3 | shards | 179 | 15.8 | 36.0 | 45.5 | 77.6 | 21.4 | 62.6 | 77.6 | 25.2 | 13.4 | 36.1 | 51 | 0 | 2 | 0 | 1129 | 1217 |
| crowd1_again | all | 600 | 5.1 | 22.8 | 31.7 | 42.6 | 5.4 | 43.6 | 52.5 | 22.6 | 9.2 | 34.2 | 53 | 0 | 19 | 0 | 1451 | 1516 |
| crowd1_again | files | 96 | 4.0 | 11.5 | 20.8 | 20.8 | 4.0 | 20.8 | 20.8 | 1.16 | 0.50 | 1.16 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1_again | pruned | 54 | 1.56 | 2.55 | 2.74 | 2.74 | 1.56 | 2.74 | 2.74 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1_again | rollups | 278 | 3.6 | 8.1 | 10.9 | 11.9 | 3.6 | 10.9 | 11.9 | 0.86 | 0.52 | 0.86 | 1 | 0 | 11 | 0 | 2 | 2 |
| crowd1_again | shards | 172 | 14.3 | 30.2 | 36.9 | 42.6 | 19.5 | 47.6 | 52.5 | 20.6 | 11.4 | 32.2 | 52 | 0 | 5 | 0 | 1449 | 1514 |
| crowd1_stopping | all | 600 | 4.4 | 19.3 | 26.1 | 33.2 | 4.6 | never | never | 21.7 | 8.8 | 21.7 | 0 | 0 | 18 | 0 | 0 | 0 |
| crowd1_stopping | files | 96 | 4.3 | 9.0 | 16.7 | 16.7 | 4.3 | 16.7 | 16.7 | 0.98 | 0.46 | 0.98 | 0 | 0 | 3 | 0 | 0 | 0 |
| crowd1_stopping | pruned | 54 | 1.80 | 2.96 | 2.96 | 2.96 | 1.80 | 2.96 | 2.96 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1_stopping | rollups | 278 | 3.3 | 8.0 | 12.1 | 13.0 | 3.3 | 12.1 | 13.0 | 0.76 | 0.46 | 0.76 | 0 | 0 | 11 | 0 | 0 | 0 |
| crowd1_stopping | shards | 156 | 12.8 | 25.4 | 29.6 | 33.2 | 18.1 | never | never | 19.5 | 10.3 | 19.5 | 0 | 0 | 4 | 0 | 0 | 0 |
| crowd1_stopping | unknown | 16 | 8.9 | 16.2 | 16.2 | 16.2 | never | never | never | 0.41 | 0.41 | 0.41 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1_shards | all | 172 | 9.8 | 25.3 | 32.8 | 37.1 | 14.9 | 50.7 | 50.8 | 20.3 | 11.1 | 31.2 | 52 | 0 | 5 | 0 | 1488 | 1513 |
| crowd1_shards | shards | 172 | 9.8 | 25.3 | 32.8 | 37.1 | 14.9 | 50.7 | 50.8 | 20.3 | 11.1 | 31.2 | 52 | 0 | 5 | 0 | 1488 | 1513 |
| crowd1_others | all | 428 | 1.75 | 3.2 | 4.7 | 6.4 | 1.76 | 4.7 | 6.4 | 1.26 | 0.59 | 1.26 | 4 | 0 | 14 | 0 | 10 | 10 |
| crowd1_others | files | 96 | 1.97 | 4.7 | 6.4 | 6.4 | 2.02 | 6.4 | 6.4 | 0.72 | 0.38 | 0.72 | 3 | 0 | 3 | 0 | 6 | 6 |
| crowd1_others | pruned | 54 | 1.44 | 3.2 | 3.2 | 3.2 | 1.44 | 3.2 | 3.2 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 | 0 | 0 | 0 |
| crowd1_others | rollups | 278 | 1.61 | 3.2 | 3.4 | 4.0 | 1.61 | 3.4 | 4.0 | 0.54 | 0.32 | 0.54 | 1 | 0 | 11 | 0 | 4 | 4 |

## Where the wait until ready went

| load | path | band | jobs | ready | arrival | submit | compile | planner | network | relay | queue | worker | late | merge queue | merge | executor | commit | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crowd1 | all | p40-60 | 120 | 5.0 | 0.55 | 0.75 | 0.18 | 0.12 | 0.32 | 0.00 | 2.88 | 0.12 | 0.04 | 0.01 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd1 | all | p92-98 | 36 | 24.0 | 0.57 | 0.58 | 0.23 | 0.17 | 0.36 | 1.01 | 19.4 | 0.33 | 0.49 | 0.57 | 0.10 | 0.15 | 0.05 | 0.01 |
| crowd1 | all | slowest 1% | 6 | 34.7 | 0.80 | 0.60 | 0.12 | 0.14 | 0.39 | 0.74 | 27.0 | 1.81 | 0.33 | 2.05 | 0.40 | 0.08 | 0.02 | 0.19 |
| crowd1 | files | p40-60 | 19 | 5.2 | 0.58 | 0.77 | 0.17 | 0.11 | 0.26 | 0.00 | 3.1 | 0.12 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd1 | files | slowest 1% | 1 | 17.7 | 0.54 | 0.75 | 0.23 | 0.72 | 0.63 | 0.05 | 12.2 | 0.66 | 0.00 | 1.41 | 0.33 | 0.12 | 0.02 | 0.00 |
| crowd1 | pruned | p40-60 | 11 | 1.77 | 0.55 | 0.46 | 0.24 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.17 | 0.21 | 0.14 |
| crowd1 | pruned | slowest 1% | 1 | 2.61 | 1.67 | 0.77 | 0.06 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 | 0.08 | 0.00 |
| crowd1 | rollups | p40-60 | 55 | 4.0 | 0.55 | 0.68 | 0.19 | 0.14 | 0.33 | 0.00 | 2.06 | 0.06 | 0.00 | 0.00 | 0.00 | 0.01 | 0.04 | 0.00 |
| crowd1 | rollups | slowest 1% | 3 | 13.2 | 0.59 | 0.99 | 0.21 | 1.63 | 0.63 | 6.3 | 2.33 | 0.18 | 0.00 | 0.20 | 0.03 | 0.07 | 0.03 | 0.00 |
| crowd1 | shards | p40-60 | 35 | 16.3 | 0.53 | 0.70 | 0.21 | 0.16 | 0.44 | 0.39 | 12.7 | 0.26 | 0.64 | 0.05 | 0.02 | 0.09 | 0.03 | 0.00 |
| crowd1 | shards | slowest 1% | 2 | 37.9 | 1.27 | 0.66 | 0.12 | 0.18 | 0.25 | 0.04 | 30.3 | 3.9 | 0.00 | 0.84 | 0.24 | 0.06 | 0.01 | 0.02 |
| crowd2 | all | p40-60 | 120 | 5.9 | 0.63 | 0.35 | 0.13 | 0.79 | 0.43 | 0.00 | 3.3 | 0.16 | 0.03 | 0.01 | 0.00 | 0.02 | 0.02 | 0.01 |
| crowd2 | all | p92-98 | 36 | 33.9 | 0.57 | 0.28 | 0.13 | 0.54 | 0.61 | 1.17 | 27.6 | 1.17 | 0.70 | 0.73 | 0.12 | 0.18 | 0.03 | 0.07 |
| crowd2 | all | slowest 1% | 6 | 56.6 | 0.83 | 0.38 | 0.17 | 0.48 | 0.93 | 0.99 | 42.1 | 2.42 | 0.64 | 5.9 | 1.20 | 0.06 | 0.04 | 0.43 |
| crowd2 | files | p40-60 | 25 | 5.5 | 0.60 | 0.27 | 0.13 | 0.44 | 0.37 | 0.00 | 3.5 | 0.18 | 0.00 | 0.01 | 0.00 | 0.01 | 0.02 | 0.01 |
| crowd2 | files | slowest 1% | 2 | 24.5 | 0.37 | 0.24 | 0.11 | 1.88 | 0.29 | 0.00 | 14.8 | 1.44 | 0.00 | 4.9 | 0.41 | 0.02 | 0.03 | 0.09 |
| crowd2 | pruned | p40-60 | 7 | 1.24 | 0.37 | 0.09 | 0.10 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.34 | 0.25 |
| crowd2 | pruned | slowest 1% | 1 | 1.93 | 0.90 | 0.81 | 0.12 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.04 | 0.04 | 0.01 |
| crowd2 | rollups | p40-60 | 53 | 5.0 | 0.59 | 0.31 | 0.12 | 0.50 | 0.46 | 0.00 | 2.85 | 0.14 | 0.00 | 0.00 | 0.00 | 0.01 | 0.03 | 0.00 |
| crowd2 | rollups | slowest 1% | 3 | 30.6 | 0.70 | 0.28 | 0.15 | 0.81 | 0.63 | 0.54 | 17.6 | 1.89 | 0.00 | 7.0 | 0.77 | 0.06 | 0.03 | 0.18 |
| crowd2 | shards | p40-60 | 36 | 17.2 | 0.60 | 0.32 | 0.13 | 0.06 | 0.46 | 1.10 | 13.6 | 0.29 | 0.46 | 0.06 | 0.03 | 0.10 | 0.02 | 0.01 |
| crowd2 | shards | slowest 1% | 2 | 59.0 | 0.86 | 0.46 | 0.14 | 0.10 | 0.51 | 1.45 | 44.6 | 2.70 | 1.17 | 5.7 | 1.20 | 0.08 | 0.02 | 0.01 |
| steady | all | p40-60 | 48 | 0.24 | 0.03 | 0.00 | 0.02 | 0.01 | 0.02 | 0.02 | 0.01 | 0.10 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 | 0.00 |
| steady | all | p92-98 | 15 | 1.35 | 0.05 | 0.00 | 0.03 | 0.04 | 0.13 | 0.23 | 0.19 | 0.32 | 0.03 | 0.13 | 0.04 | 0.04 | 0.02 | 0.11 |
| steady | all | slowest 1% | 3 | 9.9 | 0.02 | 0.00 | 0.02 | 0.07 | 0.17 | 0.02 | 0.36 | 4.9 | 0.00 | 2.24 | 0.78 | 0.07 | 0.05 | 1.14 |
| steady | files | p40-60 | 6 | 0.26 | 0.03 | 0.00 | 0.03 | 0.00 | 0.01 | 0.00 | 0.00 | 0.15 | 0.00 | 0.00 | 0.00 | 0.01 | 0.02 | 0.00 |
| steady | files | slowest 1% | 1 | 1.51 | 0.05 | 0.00 | 0.04 | 0.02 | 0.28 | 0.04 | 0.00 | 0.29 | 0.00 | 0.45 | 0.17 | 0.09 | 0.02 | 0.07 |
| steady | pruned | p40-60 | 4 | 0.07 | 0.02 | 0.00 | 0.02 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 | 0.01 |
| steady | pruned | slowest 1% | 1 | 0.14 | 0.04 | 0.00 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.05 | 0.00 |
| steady | rollups | p40-60 | 24 | 0.16 | 0.02 | 0.00 | 0.02 | 0.00 | 0.02 | 0.00 | 0.01 | 0.07 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 | 0.01 |
| steady | rollups | slowest 1% | 2 | 1.22 | 0.02 | 0.00 | 0.03 | 0.00 | 0.13 | 0.19 | 0.00 | 0.10 | 0.00 | 0.00 | 0.00 | 0.01 | 0.01 | 0.72 |
| steady | shards | p40-60 | 14 | 0.56 | 0.02 | 0.00 | 0.03 | 0.02 | 0.03 | 0.15 | 0.05 | 0.17 | 0.01 | 0.01 | 0.02 | 0.03 | 0.02 | 0.00 |
| steady | shards | slowest 1% | 1 | 15.2 | 0.01 | 0.00 | 0.02 | 0.04 | 0.30 | 0.01 | 0.75 | 4.4 | 0.00 | 5.5 | 0.67 | 0.07 | 0.10 | 3.4 |
| crowd3 | all | p40-60 | 120 | 5.3 | 0.91 | 0.74 | 0.18 | 0.33 | 0.25 | 0.06 | 2.35 | 0.14 | 0.01 | 0.02 | 0.00 | 0.05 | 0.17 | 0.05 |
| crowd3 | all | p92-98 | 36 | 27.0 | 0.73 | 0.57 | 0.13 | 0.22 | 0.53 | 0.58 | 22.0 | 0.43 | 0.77 | 0.83 | 0.13 | 0.05 | 0.04 | 0.01 |
| crowd3 | all | slowest 1% | 6 | 47.7 | 0.77 | 0.62 | 0.23 | 0.17 | 0.92 | 0.89 | 31.4 | 2.51 | 0.17 | 4.8 | 0.36 | 2.63 | 0.03 | 2.29 |
| crowd3 | files | p40-60 | 21 | 4.9 | 0.73 | 0.48 | 0.17 | 0.26 | 0.23 | 0.00 | 2.73 | 0.20 | 0.00 | 0.00 | 0.00 | 0.03 | 0.06 | 0.00 |
| crowd3 | files | slowest 1% | 2 | 10.0 | 1.40 | 1.25 | 0.19 | 2.11 | 0.28 | 0.20 | 4.4 | 0.11 | 0.00 | 0.01 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd3 | pruned | p40-60 | 14 | 1.53 | 0.59 | 0.53 | 0.17 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.13 | 0.10 | 0.00 |
| crowd3 | pruned | slowest 1% | 1 | 4.7 | 1.74 | 1.80 | 0.50 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.07 | 0.42 | 0.13 |
| crowd3 | rollups | p40-60 | 49 | 4.4 | 0.80 | 0.68 | 0.14 | 0.25 | 0.28 | 0.00 | 1.36 | 0.10 | 0.00 | 0.03 | 0.00 | 0.06 | 0.57 | 0.18 |
| crowd3 | rollups | slowest 1% | 3 | 15.2 | 1.42 | 1.36 | 0.25 | 1.37 | 0.33 | 1.30 | 8.4 | 0.46 | 0.00 | 0.15 | 0.06 | 0.06 | 0.05 | 0.00 |
| crowd3 | shards | p40-60 | 36 | 15.6 | 0.75 | 0.61 | 0.15 | 0.15 | 0.33 | 0.31 | 12.1 | 0.33 | 0.62 | 0.08 | 0.03 | 0.10 | 0.05 | 0.00 |
| crowd3 | shards | slowest 1% | 2 | 61.5 | 0.97 | 0.93 | 0.22 | 0.20 | 1.74 | 0.09 | 35.6 | 4.7 | 0.03 | 8.3 | 0.57 | 1.29 | 0.06 | 6.9 |
| crowd1_again | all | p40-60 | 120 | 4.9 | 0.62 | 0.60 | 0.16 | 0.87 | 0.36 | 0.04 | 1.94 | 0.15 | 0.05 | 0.03 | 0.00 | 0.02 | 0.07 | 0.00 |
| crowd1_again | all | p92-98 | 36 | 23.3 | 0.54 | 0.40 | 0.17 | 0.23 | 0.53 | 1.05 | 17.7 | 0.60 | 1.12 | 0.61 | 0.13 | 0.16 | 0.02 | 0.01 |
| crowd1_again | all | slowest 1% | 6 | 35.2 | 0.50 | 0.26 | 0.08 | 0.06 | 0.28 | 1.53 | 28.2 | 0.96 | 0.54 | 2.16 | 0.41 | 0.03 | 0.02 | 0.19 |
| crowd1_again | files | p40-60 | 19 | 4.1 | 0.55 | 0.52 | 0.15 | 0.11 | 0.30 | 0.00 | 2.24 | 0.19 | 0.00 | 0.01 | 0.00 | 0.01 | 0.04 | 0.00 |
| crowd1_again | files | slowest 1% | 1 | 20.8 | 0.65 | 1.23 | 0.22 | 2.35 | 0.42 | 0.84 | 7.9 | 2.29 | 0.00 | 3.8 | 1.07 | 0.04 | 0.02 | 0.00 |
| crowd1_again | pruned | p40-60 | 11 | 1.51 | 0.51 | 0.41 | 0.13 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.14 | 0.23 | 0.08 |
| crowd1_again | pruned | slowest 1% | 1 | 2.74 | 0.67 | 1.82 | 0.15 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.09 | 0.00 |
| crowd1_again | rollups | p40-60 | 55 | 3.6 | 0.55 | 0.41 | 0.16 | 0.26 | 0.39 | 0.00 | 1.72 | 0.10 | 0.00 | 0.00 | 0.00 | 0.01 | 0.04 | 0.00 |
| crowd1_again | rollups | slowest 1% | 3 | 11.4 | 0.51 | 0.59 | 0.23 | 2.01 | 0.27 | 6.3 | 1.28 | 0.14 | 0.00 | 0.00 | 0.01 | 0.06 | 0.04 | 0.00 |
| crowd1_again | shards | p40-60 | 35 | 14.1 | 0.49 | 0.45 | 0.16 | 0.33 | 0.39 | 1.57 | 9.5 | 0.32 | 0.63 | 0.10 | 0.04 | 0.12 | 0.03 | 0.00 |
| crowd1_again | shards | slowest 1% | 2 | 39.7 | 0.56 | 0.33 | 0.08 | 0.05 | 0.20 | 0.04 | 34.4 | 2.05 | 0.74 | 0.62 | 0.58 | 0.06 | 0.01 | 0.00 |
| crowd1_stopping | all | p40-60 | 120 | 4.5 | 1.10 | 0.21 | 0.15 | 0.27 | 0.34 | 0.07 | 2.09 | 0.14 | 0.04 | 0.02 | 0.00 | 0.01 | 0.02 | 0.00 |
| crowd1_stopping | all | p92-98 | 36 | 19.5 | 0.97 | 0.20 | 0.16 | 0.21 | 0.45 | 1.81 | 14.1 | 0.29 | 0.53 | 0.57 | 0.10 | 0.06 | 0.01 | 0.01 |
| crowd1_stopping | all | slowest 1% | 6 | 28.3 | 1.13 | 0.13 | 0.16 | 0.09 | 0.46 | 1.08 | 20.4 | 2.16 | 0.09 | 1.62 | 0.34 | 0.09 | 0.09 | 0.46 |
| crowd1_stopping | files | p40-60 | 19 | 4.4 | 1.08 | 0.10 | 0.10 | 0.26 | 0.31 | 0.18 | 2.03 | 0.23 | 0.00 | 0.04 | 0.01 | 0.01 | 0.02 | 0.01 |
| crowd1_stopping | files | slowest 1% | 1 | 16.7 | 1.31 | 0.12 | 0.10 | 2.17 | 0.34 | 0.07 | 9.7 | 0.95 | 0.00 | 1.81 | 0.17 | 0.03 | 0.01 | 0.01 |
| crowd1_stopping | pruned | p40-60 | 11 | 1.76 | 1.05 | 0.18 | 0.17 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.13 | 0.17 | 0.05 |
| crowd1_stopping | pruned | slowest 1% | 1 | 2.96 | 1.67 | 0.17 | 0.10 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | 0.94 | 0.06 |
| crowd1_stopping | rollups | p40-60 | 55 | 3.4 | 1.05 | 0.21 | 0.15 | 0.06 | 0.24 | 0.00 | 1.54 | 0.07 | 0.00 | 0.00 | 0.00 | 0.01 | 0.04 | 0.01 |
| crowd1_stopping | rollups | slowest 1% | 3 | 12.5 | 1.21 | 0.36 | 0.15 | 0.00 | 0.31 | 4.4 | 4.7 | 0.23 | 0.00 | 1.10 | 0.01 | 0.01 | 0.01 | 0.00 |
| crowd1_stopping | shards | p40-60 | 31 | 12.6 | 1.02 | 0.17 | 0.13 | 0.26 | 0.29 | 0.51 | 9.4 | 0.25 | 0.43 | 0.10 | 0.01 | 0.07 | 0.01 | 0.00 |
| crowd1_stopping | shards | slowest 1% | 2 | 31.4 | 1.07 | 0.03 | 0.10 | 0.07 | 0.28 | 0.03 | 24.2 | 4.6 | 0.00 | 0.40 | 0.53 | 0.07 | 0.02 | 0.01 |
| crowd1_stopping | unknown | p40-60 | 3 | 8.8 | 0.89 | 0.16 | 0.06 | 1.27 | 0.83 | 0.02 | 4.8 | 0.39 | 0.00 | 0.00 | 0.01 | 0.34 | 0.10 | 0.01 |
| crowd1_stopping | unknown | slowest 1% | 1 | 16.2 | 1.47 | 0.57 | 0.13 | 0.01 | 2.25 | 0.12 | 10.3 | 0.64 | 0.00 | 0.50 | 0.05 | 0.15 | 0.01 | 0.01 |
| crowd1_shards | all | p40-60 | 35 | 9.7 | 0.26 | 0.06 | 0.20 | 0.36 | 0.23 | 0.26 | 7.5 | 0.25 | 0.38 | 0.03 | 0.02 | 0.10 | 0.04 | 0.00 |
| crowd1_shards | all | p92-98 | 10 | 24.4 | 0.29 | 0.14 | 0.22 | 0.09 | 0.17 | 0.16 | 21.2 | 1.08 | 0.12 | 0.73 | 0.09 | 0.03 | 0.03 | 0.01 |
| crowd1_shards | all | slowest 1% | 2 | 34.9 | 0.26 | 0.15 | 0.16 | 0.27 | 0.38 | 0.04 | 25.7 | 1.44 | 0.28 | 5.2 | 0.77 | 0.05 | 0.03 | 0.18 |
| crowd1_shards | shards | p40-60 | 35 | 9.7 | 0.26 | 0.06 | 0.20 | 0.36 | 0.23 | 0.26 | 7.5 | 0.25 | 0.38 | 0.03 | 0.02 | 0.10 | 0.04 | 0.00 |
| crowd1_shards | shards | slowest 1% | 2 | 34.9 | 0.26 | 0.15 | 0.16 | 0.27 | 0.38 | 0.04 | 25.7 | 1.44 | 0.28 | 5.2 | 0.77 | 0.05 | 0.03 | 0.18 |
| crowd1_others | all | p40-60 | 85 | 1.78 | 0.64 | 0.22 | 0.12 | 0.12 | 0.09 | 0.01 | 0.33 | 0.12 | 0.00 | 0.00 | 0.00 | 0.02 | 0.10 | 0.01 |
| crowd1_others | all | p92-98 | 26 | 3.3 | 1.09 | 0.65 | 0.26 | 0.05 | 0.14 | 0.14 | 0.19 | 0.09 | 0.00 | 0.03 | 0.00 | 0.09 | 0.39 | 0.18 |
| crowd1_others | all | slowest 1% | 5 | 5.4 | 0.80 | 0.31 | 0.16 | 0.33 | 0.50 | 0.61 | 0.95 | 0.20 | 0.00 | 1.06 | 0.33 | 0.03 | 0.04 | 0.04 |
| crowd1_others | files | p40-60 | 19 | 1.99 | 0.65 | 0.19 | 0.12 | 0.09 | 0.09 | 0.01 | 0.48 | 0.23 | 0.00 | 0.00 | 0.00 | 0.02 | 0.10 | 0.00 |
| crowd1_others | files | slowest 1% | 1 | 6.4 | 0.88 | 0.11 | 0.13 | 0.08 | 0.12 | 0.50 | 1.26 | 0.18 | 0.00 | 2.49 | 0.57 | 0.02 | 0.02 | 0.00 |
| crowd1_others | pruned | p40-60 | 11 | 1.43 | 0.68 | 0.34 | 0.12 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.08 | 0.19 | 0.03 |
| crowd1_others | pruned | slowest 1% | 1 | 3.2 | 1.15 | 0.78 | 0.23 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.19 | 0.48 | 0.42 |
| crowd1_others | rollups | p40-60 | 55 | 1.70 | 0.66 | 0.23 | 0.11 | 0.13 | 0.09 | 0.00 | 0.26 | 0.07 | 0.00 | 0.00 | 0.00 | 0.03 | 0.11 | 0.01 |
| crowd1_others | rollups | slowest 1% | 3 | 3.6 | 0.56 | 0.22 | 0.11 | 0.16 | 0.55 | 0.53 | 0.67 | 0.25 | 0.00 | 0.26 | 0.05 | 0.12 | 0.13 | 0.03 |
