# A steady path around the Raft library

## The problem
A write to a cold range made 164 allocations on its three replicas, and took their loops 47 µs with the collector's share (`BenchmarkWrite/cold`). Most of the allocations were the library's: every number in a
message is a pointer of its own, `HasReady` and `Ready` build hard states to compare them, and a proposal is cloned by reflection. Its node is also some twenty objects for each replica, which every collection
must mark and every write must fetch from memory. On machines of 4 cores a node allocated 100 to 240 MB a second, and seconds with a collection had 35% of the slow writes.

Yet while one leader appends, all that changes is the last and the committed index, and how far each follower has got.

## The options
| Option | `BenchmarkWrite/cold` | Verdict |
|---|---|---|
| Every message through the library | 47.6 and 47.9 µs, 164 allocations | It stays, for all that is not steady |
| Add `Park` and `Resume` to the library, which write the numbers back | 22 to 35 µs against 39 to 46, and 25 allocations, in an earlier trial | It needs a fork. The trial also went back to the library once a follower was 64 entries behind, which doubles a write's cost just when a node is overloaded |
| Keep the node, and tell it afterwards of all entries that it missed | Not built | A leader learns of entries only by proposing them, so the cost grows with the time since |
| **Drop the node, and build a new one when it is needed** | **23.1 and 24.2 µs, 19 allocations** | Chosen |

## How it works
`raftgroup.Group` has the same methods in both states, so a replica has one way to append, hold, apply and send. At the end of an `Advance` it calls `Settle`, which drops the node if the last entry is of this term, a
leader is known, and no change of membership waits to be applied. A leader must also have committed in its term, and be neither joint nor handing over.

The steady path takes proposals, appends of its own term (also those that overlap or leave a gap), acknowledgements, refusals and heartbeats. It has the library's window, 1,024 appends or 4 MiB, and its probing. It counts any
number of voters, and sends to learners. So a follower that lags, drops appends or is down keeps its range steady, and so does a move while its snapshot is copied and its learner catches up. Each of a move's four steps
costs each replica one rebuild.

**A new node is always a follower.** `Resume` starts it in the term before, over a stand-in log of blank entries. It tells it to campaign, grants it the votes, has it propose blanks up to the real log's end, and acknowledges
for each member what that member has acknowledged. What the node says meanwhile is dropped, and from then on it reads the real log. It must end with the same leader, term and commit index, or `Resume` panics.

Three things in the library shape that:
- A new leader counts its whole log as synced. So the pretended election takes place where the leader's own acknowledgements end (kept bug `rebuilt-leader-counts-itself-early`).
- It silently turns a change of membership into an empty entry until it has applied all that it had at its election. So that is also no later than the applied index.
- The commit index can be reached only by counting. After a move the new voters may not yet have what the old committed, and such a leader does not settle.

## What it gains
CPU in µs for a write on three loops together, in two runs of each, which ran side by side on 4 cores. The number of messages was the same within 1.3%.

| `BenchmarkWrite/` | The library | Steady | Allocations |
|---|---|---|---|
| `cold` | 47.6, 47.9 | 23.1, 24.2 | 164 → 19 |
| `cold-lagging`: one follower takes messages 300 ms late | 64.0, 64.9 | 30.7, 32.3 | 175 → 20 |
| `cold-lossy`: it drops one append in ten | 48.5, 51.6 | 26.7, 30.9 | 173 → 22 |
| `hot`: ten writes to an entry | 5.2, 5.7 | 4.5, 4.4 | 17 → 3 |
| `hot-lagging` | 11.9, 11.8 | 6.3, 7.9 | 51 → 10 |
| `hot-lossy` | 9.2, 8.7 | 7.6, 7.7 | 39 → 9 |

## What it costs
About 500 lines, of which the commit rule and the window say again what the library says. Three checks hold them together:
- `TestTheSteadyPathAgreesWithTheLibrary` gives the same input to a group that settles and one that never does, over a network that loses, repeats and reorders. After each `Ready` they must have the same term, vote, commit index,
  log, matches, votes, refusals and highest acknowledgement.
- Half of the simulator's seeds leave the path at random, in up to half of all advances.
- The kept bugs `steady-commits-on-a-minority` and `steady-counts-learner`.

The rebuild leans on more undocumented behaviour than the rest of the package. An upgrade of the library that changes it fails the first of those.

## What went wrong
Messages are lent from an array that is used again after each flush. At first only their numbers were set anew. But a doubted replica lowers an acknowledgement by replacing its pointer, so that message acknowledged the same
index for ever after. Eight scripts failed. Each loan now resets the whole message.
