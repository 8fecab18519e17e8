# Followers grant credit

## The problem
Most of a node's work is as a follower, and nothing limited it. A leader's queue to a peer dropped messages at 32 MiB, and a follower dropped appends once its log was 64 MiB behind. Writes that had been proposed
then ended as unknown, and [leaders took slow followers for deaf ones](behind-or-stuck.md). A value of 1 MiB also held up every message behind it.

## The design
- **A probe is the mark.** The leader's node notes how many bytes of appends it had sent when each probe left. The answer settles those, and grants room beyond them: what the follower's log may still
  hold unsynced, divided by its peers. An extra probe leaves for each quarter of the window.
- **The window is also bounded in time.** It is what the peer has settled in the last 600 ms and two round trips, but at least 1 MiB and at most 16. A fixed 16 MiB is 45,000 small appends, which a starved node takes seconds over.
- **A follower without credit is skipped,** range by range. The ranges are resumed in their order, each from its first unsent entry, so nothing is rejected and searched for.
- **A write is proposed only while a majority has credit.** Otherwise it waits in its range's queue, and is refused after 500 ms. The ledger then offers it again.
- A term's first entry, a change of the descriptor and the system range need no credit. Nor does anything but entries.
- **Appends of over 64 KiB have a connection and an account of their own.** What follows one in its range takes the same way until it is acknowledged. The kernel is given only what that connection has delivered
  in the last 2 ms and two round trips.

| Choice | The other way | Why not |
|---|---|---|
| Marks that the sender remembers | Counts of bytes at both ends, [as agreed](formats-of-0.3.md) | They must agree after every lost connection. Marks also work with a peer of 0.2.0, which answers probes |
| Credit for a link | Credit that each range's acknowledgements return | One range that waits for a snapshot would keep it, and every change of leader could leak it |

## Large values beside small ones
Three nodes and the load on four cores of a busy machine, with 64 ranges. Each node's link was 1 Gbit/s each way, with one queue of 20 ms. There were 500 small writes a second, beside as many writes and reads of 1 MiB
as the columns say. Figures are the small writes' p50 and p99 in ms, over 6 s.

| Build | None | 10 a second | 60 a second |
|---|---|---|---|
| Before, twice | 1.0, 3.5; 0.8, 1.9 | 1.1, 14.4; 0.9, 13.1 | 10.8, 55; 9.8, 55 |
| Credit, and a second connection | 1.1, 3.1 | 1.5, 13.1 | 17.4, 97 |
| **That connection paced** | 0.8, 3.5 | 1.0, 10.8 | 5.6, 34 |

**A second connection alone was a wrong guess:** the queue is in the link, and more connections fill it sooner. That left p99 at 10 to 18 times the one without large values, where the aim is 10.
Clients' large writes and the answers to their reads cross the same links, so they are paced too, unless the round trip is over 2 ms. In two alternating pairs of runs of 8 s, p99 went from 31 and 31 ms to **17 and 19, which is 6 times.**
The first 3 s of large values had 97 to 117 ms before, and 28 to 55 after. With no limit on the links, the same cores moved 268 large values a second before, and 313 after, in one pair. With 64 ranges, a few in a hundred small writes also follow a large one in their own range's log.
In both runs before, one node was called slow and led nothing. A link that queues each connection apart was not tried, since the kernel had none.

## What went, and what it costs
Gone are `calls.outruns` with its share and its counter, `PeerConfig.RaftBytes`, and the dropping of appends at both ends. Until an upgrade is finished a follower still drops them, since a leader of 0.2.0 knows no credit.
A link drops messages only once 64 MiB wait, which takes a peer that reads nothing.

Until a link [has carried a large probe](link-states.md), bulk goes with Raft's other messages, because only that connection falls back to small packets. A burst from rest has 1 MiB for its first round trip.

Credit first failed one seed of the simulator's growth, with a request of 1.2 s. It had only redrawn that: the planner passed a hot range from one weak node to another. Such a range goes to the least busy voter.
With `HasCredit` always true, two of the store's tests of credit fail.
