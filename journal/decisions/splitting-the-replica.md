# Splitting the replica by its state

**The problem.** `Replica` had grown from 163 methods to 305, in 47 files. The limits on files and functions held, but they had been met by cutting text: every file could reach
every field. A review counted 365 references between the files, 210 of them against any layering that it could find. No rule could be called without a whole replica, so a rule
such as "who may lead" was tested only in a cluster. Three large changes were about to begin side by side, to health, to the node's loop and to moves, and all would have edited
`leadership` and `follower`. `store.Store` had 168 methods.

## What was built
`Replica` keeps Raft, the lease, proposing and applying. Each other concern is a package below it that owns its state, and cannot import it.

| Package | The state that it took | What it has of the replica, beside the view |
|---|---|---|
| `fitness` | Voters' meters and verdicts, progress, the time of a lost quorum, a planned pardon | Whether a snapshot is under way |
| `move` | A move's progress, each follower's snapshot, offers, the entry that leaves a joint configuration | 3 questions to `fitness`, and 2 methods |
| `transfer` | The phase and the successor, and what failed before | `fitness`, and 5 methods |
| `split`, `meter` | The request, the watch on size, the sample of keys; rates | Nothing |
| `doubt`, `fork` | The inquiry and its end; the junction with the leader's log | Nothing |
| `expiry` | The range's clock, the poll of receipts, the sweep | 7 methods |
| `sessions`, `rewrite` | The node's budget; unapplied rewrites | Nothing; the length of a cached value |

They read `view.Own` and `view.Leader`: plain data such as the term, the applied state and each follower's position. Within the package, `Reader` holds all that other goroutines share
with the loop, and `calls` and `proposals` hold the queues. In the store, histories, forwards, trials and early messages got their own methods.

| | Before | After |
|---|---|---|
| Methods of `Replica` | 305 | 133, and 14 that `view.Own` lends it |
| Methods of `Store` | 168 | 145 |
| The largest new type | | `fitness.Judge`, with 43 |
| Lines in package `replica` itself | 6,605 | 4,328 |
| Lines with the packages below it | 7,615 | 8,508 |
| Lines of their tests | 901 | 1,696 |
| Bytes of a `Replica`, and as allocated | 848, 896 | 920, 1,024 |
| Bytes of a `leadership`, and as allocated | 624, 640 | 848, 896 |

So it costs 900 lines of constructors, interfaces and package comments, and 128 bytes for an idle follower. That is 6 MB for 50,000. A leader has 256 more, and one more allocation.
A style test refuses a type with over 150 methods.

## The options
Only the last was built. The others were rejected by reasoning.
- **Types that hold a pointer to the `Replica`.** This lowers the count and divides nothing, as the files had shown.
- **A view that is built by value for each call,** as `election` has. Admitting one write asks three questions of `fitness`, and each would copy some 100 bytes. It also goes stale
  when Raft acts in the middle of a call. `move.Sender` is built so, since snapshots are rare.
- **A copy of the term and the commit index in each part.** Two copies of what safety rests on.
- **Only decisions, and no interfaces.** That suits moves, splits, health and doubt. A transfer and the range's clock propose an entry and then look at the log again, so each would have
  become a state machine of more steps than it has rules.
- **One view, embedded in `Replica`, to which the parts point.** There is one copy, and nothing is built for a call. The price is that its fields are exported: only a comment keeps a part or the store from writing them.

## How we know that nothing changed
The simulator is deterministic, and has a digest of the time and the length of each message. For this work it was made to hash each message's bytes too. After each step, the digests of
all scripts, of the table of moves, of 200 seeds, and of 25 each with disasters, copies and bad pages were compared with those before it: 905 runs. The last comparison had 500 seeds. All are equal.
No script changed, and all 128 of the simulator's kept bugs are still caught.

**The first attempt differed in 3 runs,** which were one seed in three tests. The traces were equal, and so was the length of every message. One answer to a probe named another time for a sync.
The store caches its clock at the first reading between two turns. `Sender` was given "the range is down" as a plain value, so building one read the clock earlier than before.
It asks only when it needs to know. The digest of lengths alone would have missed this.

## Speed
`go test ./internal/kv/store -bench 'Write|Get'`, with both builds at once on two cores each, changing cores between the four runs. The machine was very busy, so only a large change would show.

| | Before | After | Allocations, in both |
|---|---|---|---|
| A cold write, µs of CPU | 55.2, 57.9, 55.2, 45.7 | 53.0, 56.4, 41.2, 41.3 | 164 |
| Ten writes to an entry, µs each | 5.40, 5.40, 5.27, 4.78 | 5.32, 5.32, 5.10, 4.53 | 17 |
| A write alone, µs | 24.0, 28.0, 28.6, 24.9 | 22.6, 24.4, 27.8, 24.3 | 174 |
| A cold read, ns | 307, 313, 601, 506 | 128, 199, 559, 519 | 0 |
| A hot read, ns | 61, 48, 65, 59 | 45, 44, 49, 61 | 0 |

We expected the calls through `view.Timer` to cost a little, and could not see it. No gain is claimed.

## What is left
- `Store` is 5 methods below the limit. Leftovers and tails, 19 methods, call into creation and removal, and need a design rather than a move.
- `Reader` keeps a pointer to its replica, to name it to the host. The small types such as `transferHost` are the replica under another name, with 17 methods in all.
- `move.go` and `split.go` still apply their entries, since that touches the lease and Raft.
