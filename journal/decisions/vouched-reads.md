# The asker's clock vouches for the lease

**The problem.** A lease was measured on the leader's clock alone. A machine that is frozen with its clock wakes with most of its lease left, and cannot tell.
The script `stopped_clock_gives_no_stale_read` had shown that as an expected failure, and [we had called it impossible to fix](../bugs/stopped-clock-breaks-a-lease.md).
It did not even take a freeze. `CLOCK_BOOTTIME` follows a time daemon's slewing, chrony may slew by 8.3%, and the lease's margin is 3.1%. That case is from reading, and was not run with a real daemon.

**The limit.** Two followers may elect a leader by themselves. A leader that has heard from neither since a read was sent cannot tell that from its own freeze. So a read needs a later message from a follower, or some other clock.
docs/internals/protocol.md at `d3f6937f` has the rule that we chose. [A later decision](reads-leave-the-loop.md) deleted it.

## The options
| Option | What it leaves | Cost | Verdict |
|---|---|---|---|
| Detect the freeze from inside | All of a guest's clocks stop together, and the devices that would show it are optional | None | Not possible in general |
| A follower confirms every read | Nothing | Twice the CPU for a read, and four to five times the median: the row for the old client below | Stays as `--reads quorum` |
| The same, with the reads parked off the loop | Nothing | A prototype took 57 µs of CPU a request, against 55 on the loop and 43 under the lease (medians of eleven noisy runs) | It saved no CPU |
| The client asks a follower too | Nothing | Twice the sends, which are the dearest part of a read | Not built |
| **The asker's clock vouches, and otherwise a follower confirms** | Asker and leader both lose time | None that we could measure, where there is a second clock | Kept |

## How the readings travel
| Way | Why not, or why |
|---|---|
| The client keeps a reading of the node's clock, and each request says how long ago it asked for that | The first design. A frame's reading is taken when its first answer is queued, so it cannot be paired with the later answers' requests. A slow answer gives a poor reading, and the client needs a time for each request |
| The client returns a mark of the node's heartbeats that is under 1.16 s old | It needs nothing of the leader's clock. But a client that was quiet for a second has no such mark |
| **Each frame has the client's clock, and the node keeps the pair of readings** | No answer changes, and the client has no state. It costs 19 bytes or so and a reading of the clock at each end, for each frame. Any frame gives a pair, and a pair serves for about 20 s, until 3% of its age has used up the lease's slack |

The client reads its clock when it seals the frame. A reading from when the frame was begun would be older than most of its requests.
The pair in use is 1.2 to 2.4 s old, so that every heartbeat that a lease can rest on is later. One whose frame was held up is replaced before it is used.

## The clock
Linux has no clock that is not slewed and that also runs during a suspension. Taking the longer of two would suit the leader, but a follower needs the shorter: a hastened one ends its support early, and no asker can see that.
So `clock.Now` itself is `CLOCK_MONOTONIC_RAW` plus the time spent suspended. That time is measured again only when the wall clock leaps against Go's monotonic one, which keeps a reading to one system call.
A reading took 418, 435 and 498 ns on a busy machine, against 317, 415 and 481 before.

## What it costs
Three nodes and their load shared four cores of a busy machine, with 300 ranges and 30 MiB, their files in memory. The nodes of `5552612c` passed for machines of their own. Each cell has three runs of 8 s, taken in turns with `292dc0cd`.
The CPU is that of all nodes. No request failed, and no answer was wrong. At such low rates much of the CPU goes on waking, so these are not the costs at the peak.

**80,000 reads and 500 writes a second:**

| Client | Nodes | CPU for a request, µs | Read p50, ms | Reads confirmed |
|---|---|---|---|---|
| Go | `292dc0cd` | 11.4, 14.3, 14.8 | 0.47, 0.55, 0.53 | |
| Go | New | 13.3, 13.8, 14.6 | 0.51, 0.49, 0.55 | Under 0.005% |
| Go, of 0.2.0 | New | 27.5, 28.5, 27.4 | 2.1, 3.0, 2.8 | All |
| Redis | `292dc0cd` | 28.5, 32.0, 30.5 | 1.1, 2.4, 1.3 | |
| Redis | New, knowing that they share a machine | 30.9, 32.6, 31.6 | 1.4, 2.4, 1.9 | Under 0.005% |
| Redis | New | 33.4, 34.8, 35.6 | 2.8, 6.3, 12.0 | 33% |

**40,000 reads and 10,000 writes a second:**

| Client | Nodes | CPU for a request, µs | Read p50, ms | Reads confirmed |
|---|---|---|---|---|
| Go | `292dc0cd` | 35.6, 43.8, 42.4 | 0.52, 0.77, 0.72 | |
| Go | New | 38.5, 43.3, 39.3 | 0.59, 0.74, 0.55 | Under 0.005% |
| Redis | `292dc0cd` | 53.7, 56.5, 55.3 | 3.1, 4.5, 3.6 | |
| Redis | New | 58.4, 58.1, 59.3 | 7.9, 12.2, 8.5 | 33% |

The check itself, in `BenchmarkGet` on one range, took 77, 101 and 107 ns against 71, 91 and 91, and allocates nothing.

**The Redis port pays.** Its clients bring no clock, so a node confirms each read of a key that it leads itself: one in three here, and one in N with N nodes. That cost 6 to 14% more CPU. The median rose 2.3 to 9 times,
on cores that the Redis runs nearly filled, so part of that is queueing. We have not measured it on separate machines, where such a read waits for one or two round trips and the port's other reads for one.
A confirmed read passes through the loop twice, and through the pool of readers even if its value is in memory. Answering it from memory on the loop is the obvious saving, and was not tried. [A peer's clock](redis-hop.md) has since taken the place of those confirmations.

## What we got wrong, or found on the way
- **We meant forwarded requests to be confirmed always,** since they are rare. But the retry of a write that has applied is answered like a read, and in an overload those are forwarded in numbers.
  `less_late_answer_deposes_no_leader` then had two elections. So a forward has its sender's clock, and heartbeats give the pairs.
- **A suspected leader could not have had a read confirmed,** since a follower that stops renewing its support also stopped its echo. Heartbeats now say apart what has been heard.
- **A read was refused after half a second,** which is less than two round trips between distant sites. One that only waits for live supporters now has as long as a write. That is from reading, and has no test.
- **A boot ID does not prove one clock.** Virtual machines that are cloned while running share theirs. So a supporter's heartbeats must also be in order with the leader's clock, to a millisecond. Clones that are closer than that, and the network's delay, still pass for one machine.
- **The question for a range's clock trusted the leader's own clock too.** Two seeds had a slewed, deposed leader give a stamp so old that the write ended as unknown. That answer is now vouched for or confirmed, except where the voters are late.
- **The simulator judged a read by when it arrived.** A frozen node cannot know that, and five seeds had it rightly serve a read that was sent before the next leader's first commit. A node whose clock has lost time is judged by when the read was sent, which is all that linearizability asks.
- **A clock that stands still in a running process is no realistic fault,** and a Go client stays with such a leader for ever, since it answers pings and never times out. So chaos stops the process together with its clock.

## Tests
The seeds freeze and slew clocks, and their clients have steady, new, idle and unvouched connections. The kept bugs `lease-needs-no-voucher` and `late-reading-vouches` fail `frozen_leader_gives_no_stale_read` and `new_connection_vouches_for_nothing`.
With the first, `TestALeaderWhoseClockLosesTimeGivesNoStaleRead` read the old value on an old connection, a new one and the Redis port, and `drover-lab chaos --seed 3 --faults freeze` found 58 keys that were not linearizable.
Without it that run passed, with three freezes and 195,433 requests.
