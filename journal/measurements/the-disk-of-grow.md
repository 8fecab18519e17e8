# Why writes are slow during the moves of `grow`

On quiet VMs of 32 cores, write p99 is 5 to 6 ms before the join and 40 to 60 during the moves, while reads stay under 9. We had guessed at the disk that all ten nodes share, and never shown it.

## The disk has a limit, which shows late
Plain files were written at fixed rates beside one small sync in each 2 ms. Each figure is 5 s.

| Offered, MB/s | 300 | 300 | 450 | 450 | 450 | 600 | 600 | 600 | 900 | 900 | 900 | 300 | 300 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Written | 301 | 301 | 447 | 448 | 448 | 458 | 427 | 511 | 887 | 722 | 453 | 298 | 298 |
| The sync's p99, ms | 0.9 | 0.8 | 0.5 | 0.5 | 0.4 | 8.8 | 8.8 | 11.5 | 0.9 | 7.0 | 8.7 | 5.5 | 4.8 |

So it takes bursts, sustains about 450 MB/s, and stays slow for some seconds after an excess. That looks like the host's cache of dirty pages, which is inferred.

## `grow` passes that limit
One run of `1a46668b` for each layout, on the same VM. Figures are MB/s for all nodes.

| | Written in all | Flushed | Compacted or folded | Snapshots | Discarded | The worst second's write p99, ms |
|---|---|---|---|---|---|---|
| Pebble, before | 260 to 330 | 80 | 14 | 0 | 25 | 5 to 24 |
| The first 20 s of moves | 375 to 500 | 70 | 10 | 70 to 175 | 20 | 16 to 31 |
| The next 15 s | 405 to 540 | 80 | 14 | 100 to 136 | 30 | **47 to 106** |
| Shelves, before | 330 to 430 | 98 | 95 | 0 | 140 | 6 to 178 |
| During | 415 to 780 | 90 | 100 | 24 to 309 | 170 | 16 to 299 |

The Raft logs are about 200 of that, for 150 of values. So the load leaves 150 MB/s, and 6 GB of moves in 40 s need all of it. Feedback sees nothing until the host's slack is used up.

## Shelves write more here
Three runs of each layout at `541e60df`, in turns, with `--short --before 30s`:

| | CPU for a request, µs | Write p99 before, ms | During | Until even, s | Failed |
|---|---|---|---|---|---|
| Pebble | 35.9, 34.2, 36.1 | 6.0, 5.3, 6.5 | 54, 39, 62 | 57, 35, 38 | 0 |
| Shelves | 30.1, 30.2, 29.8 | 63, 37, 84 | 401, 208, 167 | 96, 86, 86 | 57,547; 0; 0 |

Shelves save a sixth of the CPU, and fold about a byte for each that is flushed. Pebble had rewritten next to nothing yet, so a longer run would narrow that gap. In the later run above, cheaper small moves had brought shelves to 97 ms and 40 s.

## Backing off sooner did not help
A queue at the disk is judged by the median sync, which stays short while a few wait for 30 ms. Commit `8ae8fd7c` also counted half of the mean by time. Three runs of each, in turns, on another such VM:

| | Write p99 during, ms | Until even, s |
|---|---|---|
| By the median | 32, 53, 58 | 46, 35, 43 |
| By the mean too | 46, 49, 43 | 46, 32, 45 |

Once the host is behind, even the load alone keeps it so for seconds. It was not kept. What would help is fewer bytes, or a pace that never reaches the limit, which no signal within the VM gives.

## Beside 0.4.0, with the beat and haste
`d3f6937f` and `abf74c07` ran `grow --short --hold 20s --before 20s` in turns, on a VM of 32 cores that ran nothing else. No request failed, and every run missed some of its own limits on latency.

| | 0.4.0 | `abf74c07` | Medians' ratio | Target |
|---|---|---|---|---|
| Write p99 during, ms | 68.6, 59.4, 88.1 | 48.9, 62.5, 54.5 | 0.79 | 0.5 |
| The median second's write p99 until even, ms | 35.8, 25.1, 27.6 | 10.2, 23.2, 10.3 | 0.37 | |
| Write p99 before, ms | 30.8, 20.5, 64.3 | 248, 5.0, 6.1 | | |
| Read p50 during, ms | 12.4, 9.5, 10.2 | 1.3, 1.2, 1.5 | 0.13 | 0.4 |
| CPU for a request, µs | 61.5, 58.9, 59.6 | 35.5, 34.5, 34.9 | 0.59 | 0.35 |
| Until even, s | 95, 85, 84 | 31, 40, 31 | | 40 |

The CPU is what it was before the beat, which loopback does not use. A few bad seconds set the p99. That of 248 ms came before any move, while reads took 3.3 ms, which fits a stall of the disk.

## Beside 0.4.0, with collections, rights and margins
The same comparison with `1aac4903`. No request failed, and no answer was wrong. The host withheld much time from the first run of 0.4.0 and the second of the other.

| | 0.4.0 | `1aac4903` | Medians' ratio |
|---|---|---|---|
| Write p99 during, ms | 89, 43, 631 | 43, 165, 72 | 0.80, within the noise |
| The median second's, ms | 44, 25, 23 | 11, 22, 12 | 0.50 |
| Read p50 during, ms | 14.6, 9.4, 9.0 | 1.2, 1.8, 1.2 | 0.13 |
| CPU for a request, µs | 62.5, 60.3, 58.7 | 34.0, 35.9, 36.1 | 0.60 |
| Until even, s | 95, 81, 82 | 37, 50, 41 | |

Before those features, on another such VM, a request took 34.8, 33.9 and 34.9 µs. So they cost it 3% or less, which two VMs cannot show exactly.
A `chaos` of 30 minutes at `c984b416`, with seed 7101 and 3.8 million requests, kept every promise.
