# Pacing snapshots

**Problem.** Unpaced, one receiver takes 280 MB/s of 570 KB snapshots (490 a second) and 350 MB/s of 256 MB ones
(`BenchmarkUnpaced`, loopback, on a machine that was busy with other work). That is all of a 300 MiB/s disk and three
times a 1 Gbit/s link. The grow run needs about 17 MB/s a receiver, and the flood run at least 50, so no fixed rate
suits both.

## Slots and bytes

- The receiver grants a slot before the sender opens its data: 8 at once, of which 2 may be over 16 MB. Small snapshots
  wait mostly for syncs (an empty one took 3.6 ms alone, and 1.1 ms each with eight at once, sharing ingestions). More
  large ones would only share the same bytes, and each would pin its log for longer.
- A stream counts only against slots of its own priority or lower, so a repair starts at once. For bytes, each priority
  gets four times the share of the one below. Strict order would starve a move that already pins a log.
- The receiver pays for each 64 KB chunk before granting it. Leaving that to TCP would park megabytes in socket buffers,
  and the sender could not tell a slow receiver from a dead one. The sender pays from a budget of its own. Every
  snapshot pays for at least one chunk, which limits floods of empty ranges too.
- Nothing has a deadline. An end that is queued or waiting for bytes says so; only [silence](dead-streams.md) ends a stream.

## The controller

Every 250 ms each node takes the p99 of write latency, log sync latency and loop lag, and compares it with *normal*:
the 80th percentile of such windows over the last minute in which it moved nothing. Within 1.25x for writes (2x for the
others) the rate rises 8%, if it was being used; otherwise it falls 20%. Storage that falls behind halves it. It never
goes below 8 MiB/s. With `move-rate` set, the rate is that, and only storage lowers it.

- A window's p99 is noisy, since flushes and collections happen anyway. So the steps are chosen to settle where a
  quarter of the windows are slow, not none.
- A new node gets data before traffic, and has no normal. Offers carry the sender's.
- Latency that stays high near the floor is not ours, and becomes normal. Otherwise a rise in load would hold moves at
  the floor for as long as it lasted.

**What failed.** On a model whose latency rose fivefold for its own reasons, with 80 MiB/s to spare, learning only
exactly at the floor ended at 9.5 MiB/s: one lucky window lifted the rate and stopped the learning. Learning up to 1.5x
the floor reached 45. Also forgetting old windows when three quarters of the recent ones are above normal passes the
test's bar of 50 to 90.

**Not yet known.** The constants come from that model (`pace_test.go`). On cloud VMs no other values did clearly better; see
[flood.md](flood.md). Where
nodes share a disk, a node that is moving nothing learns its neighbours' moves as normal.
