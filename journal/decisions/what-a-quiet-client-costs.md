# What a new or quiet client costs

## The problem
[`bench crowd` failed two million requests](../bugs/a-crowd-outruns-its-cores.md). Its first error was "n1 does not lead", but the nodes had idle cores, and reads were as late as writes. The clients' own process was short of CPU.
The client had been tuned for a few busy instances, which learn their routes once and share each send among many requests.

## Each change by itself
All were measured on 6 cores of a busy machine. Times are the range of three alternating runs.

| Change | Measure | Before | After |
|---|---|---|---|
| A route is added to the index in place. Each had rewritten its leaf (`f2becf34`) | CPU to take in 5,760 routes, ms | 80 to 85 | 11 to 14 |
| | MB allocated | 27.3 | 2.9 |
| A lookup that runs into known routes is followed by one from the gap's start (`a9afb70b`) | Lookups that calls waited for, where 20 would bring all routes | 75 | 26 |
| | Lookups in all | 75 | 40 |
| A seed's connection serves that node's calls, and `Warm` dials no seed (`ebda9322`) | Connections to a node that is also a seed | 2 | 1 |
| A lone caller sends its own request, and few calls use few timer wheels (`066e5aef`) | µs for a Get, with 1 caller | 73 to 76 | 66 to 72 |
| | With 64 | 3.8 to 4.0 | 3.5 to 4.1 |
| A node that has lost a range names its leader, from its map (`fb44dfaa`). One run each, with 100 clients | Refusals of a call that had been refused already | 3,216 | 185 |
| | Attempts that were repeated, % | 1.88 | 1.32 |

The last did not lower the run's share of extra trips, which was 2.5 and 2.7%. Its other part, the questions about clocks, was 0.6 and 1.4%, although the clients counted 948 and 813 of them. So that part is mostly noise at this size.

The first four together, at a fifth of the run's size: 200 clients, 15,700 requests a second, 5,775 ranges, 4 → 7 nodes, and 2 cores for the load. About a fifth of those cores' time was stolen when it was looked at.

| Three alternating runs | `2ea13141` | With them |
|---|---|---|
| Failed requests | 714,629; 1; 130,302 | 0; 0; 0 |
| Write p99 until even, s | 10; 9.2; 10 | 4.5; 4.0; 5.7 |

**That was not enough for 1,000 clients,** and the bug stays open.

## Wrong guesses
- **That stale routes made a storm.** Under 2.1% of attempts were repeated in every run that failed nothing. The 295% of extra trips were requests that had been served too late.
- **That timers or the collector were most of it.** Each took 3 to 5% of the load's CPU.

## Options that were not built
| Option | Why not |
|---|---|
| A lookup that names the gap's end | It fetches no route twice, but calls wait for as many lookups, and it needs a new format |
| Always asking for the gap's start too | It doubles what a client costs that uses few of a million ranges |
| Resumed TLS sessions | A client that has restarted has no ticket |
| More cores for the load by default | That would change the test, and not the client |

## What it costs
The node's loop looks at the map when it refuses such a request. It never waits for the map's lock, and gives no hint while the map is being changed.
The product grew by 127 lines, and by no duration.
