# What all fixes of 0.4.0 cost a growth

`10c15179` and `c2fde2ff` ran in turns on a cloud VM (32 cores, AMD EPYC) that
ran nothing else, with default settings and seeds 1 to 3:

    drover-lab bench grow --short --hold 5s --before 10s --report-only --seed $n

The columns are in the order of the runs. "Before" and "during" are the report's
windows before and during the growth.

| | `10c15179` seed 1 | `c2fde2ff` seed 1 | `10c15179` seed 2 | `c2fde2ff` seed 2 | `10c15179` seed 3 | `c2fde2ff` seed 3 |
|---|--:|--:|--:|--:|--:|--:|
| Wall time, s | 242.765 | 219.478 | 189.465 | 210.147 | 190.608 | 214.533 |
| Host CPU time, s | 3340.75 | 4148.47 | 2909.03 | 4089.54 | 2838.75 | 4026.41 |
| vCPU wait, s | 346.3 | 314.18 | 50.25 | 14.01 | 41.93 | 25.7 |
| Until nine tenths, s | 67 | 86 | 66 | 83 | 65 | 79 |
| Until even, s | 79 | 99 | 74 | 94 | 76 | 90 |
| Before: writes/s | 49901 | 49893 | 49982 | 49973 | 49975 | 49972 |
| Before: reads/s | 187599 | 187607 | 187519 | 187527 | 187525 | 187528 |
| Before: write p50, ms | 3.47 | 21.6 | 3.25 | 13.2 | 3.6 | 12.7 |
| Before: write p99, ms | 8.64 | 72.2 | 6.56 | 108 | 23.9 | 28.5 |
| Before: write p99.9, ms | 13.6 | 99.8 | 11.8 | 201 | 35.6 | 42 |
| Before: write max, ms | 22.9 | 132 | 27.5 | 291 | 53.8 | 67.1 |
| Before: worst 10 s write p99, ms | 8.83 | 74.8 | 6.66 | 117 | 24.3 | 28.8 |
| Before: median second's write p99, ms | 7.46 | 57.6 | 5.79 | 23 | 10.4 | 24.4 |
| Before: hot write p99, ms | 9.47 | 86 | 6.66 | 108 | 25.2 | 24.1 |
| Before: read p50, ms | 1.1 | 16.6 | 1.02 | 11 | 0.971 | 12 |
| Before: read p99, ms | 3.92 | 43.3 | 2.98 | 28 | 2.99 | 28.2 |
| Before: read p99.9, ms | 8.7 | 65.3 | 7.55 | 43.5 | 8.03 | 41.7 |
| Before: longest stall, ms | 22.8 | 131 | 26.9 | 291 | 53.6 | 66.6 |
| Before: lag p99, ms | 1.74 | 2.82 | 1.38 | 1.34 | 1.3 | 1.54 |
| During: writes/s | 50001 | 50008 | 49996 | 49996 | 50008 | 50008 |
| During: reads/s | 187499 | 187492 | 187504 | 187504 | 187492 | 187492 |
| During: write p50, ms | 5.79 | 20.2 | 4.13 | 14.7 | 3.86 | 13.1 |
| During: write p99, ms | 75.8 | 91.6 | 55.3 | 50.9 | 56.1 | 61.4 |
| During: write p99.9, ms | 140 | 174 | 119 | 90.6 | 88.6 | 104 |
| During: write max, ms | 305 | 451 | 330 | 214 | 322 | 285 |
| During: worst 10 s write p99, ms | 134 | 170 | 106 | 71.7 | 84.5 | 90.1 |
| During: median second's write p99, ms | 16.8 | 46.6 | 7.84 | 32.6 | 7.36 | 28 |
| During: hot write p99, ms | 97.8 | 89.6 | 528 | 44.3 | 57.9 | 57.3 |
| During: read p50, ms | 1.38 | 16.6 | 1.11 | 12 | 1.02 | 10.4 |
| During: read p99, ms | 9.15 | 47.4 | 3.82 | 37.1 | 3.38 | 30.2 |
| During: read p99.9, ms | 28.9 | 73.2 | 29.8 | 67.1 | 7.2 | 45.6 |
| During: longest stall, ms | 305 | 450 | 863 | 214 | 320 | 283 |
| During: lag p99, ms | 4.51 | 4 | 1.89 | 1.87 | 1.71 | 1.77 |
| Failed requests, before and during | 0 | 0 | 0 | 0 | 0 | 0 |
| Wrong answers | not shown | not shown | not shown | not shown | not shown | not shown |

Only the last 1,900 bytes of each run's output were kept. They hold no count of
wrong answers, and no count of failed requests after the growth.
