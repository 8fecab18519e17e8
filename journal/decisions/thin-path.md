# What a write costs the event loop

**The problem.** Once a node works in [rounds](rounds.md), its event loop is its scarcest resource, and two thirds of
the loop's time went to `store`, `replica` and Raft. A *cold* write, which is alone in its entry and goes to a range that has
been idle for a third of a second, made about 200 allocations on its three replicas. We set out to cut its time to a
third, and its allocations to under 70.

**We missed both aims.** The time fell by a quarter, and 164 allocations remain. Half of the remaining time, and nine
tenths of the allocations, are inside etcd's Raft library, which we do not fork.

## How it was measured
`go test ./internal/store -run xxx -bench Write -benchtime 150000x` runs three stores on one goroutine, in simulated
time, with 8,750 ranges and values of 1 KB. Messages are really encoded and decoded, and the Raft log is real, in memory. Storage
forgets everything. All runs had `GOGC=400 GOMAXPROCS=2`, on a 32-core VM whose load average was over 30. The same
binary often varied by 15% between runs, so a gain under 5% could not be seen. Binaries that are compared ran at the same time.

| CPU for one write on three replicas, µs (three runs) | Before (`0912c73`) | After | Allocations | KB allocated |
|---|---|---|---|---|
| Cold | 48.0, 51.8, 54.3 | 39.1, 39.4, 43.2 | 192 → 164 | 14.7 → 11.3 |
| Cold and conditional, its key in memory | 56.4, 56.9, 59.6 | 38.1, 38.9, 44.7 | 204 → 170 | 15.6 → 12.1 |
| One busy range, ten writes to an entry | 5.5, 5.6, 5.6 | 3.6, 3.8, 4.0 | 24 → 17 | 11.3 → 4.3 |
| One busy range, one write to an entry | 23.7, 24.3, 26.0 | 19.6, 19.9, 21.7 | 202 → 173 | 25.6 → 12.4 |

Real nodes agree. These are the profiles of `bench grow --nodes 3 --to 4 --scale 0.3` before its moves, summed over three
nodes for 15 s. There was one run of each, and storage's `Write` became cheaper between them, by 0.4 s.

| Seconds of CPU | Before | After (`84901cf`) |
|---|---|---|
| The replicas' work, with submitting requests, starting reads and prefetching | 11.1 | 8.3 |
| Of that, Raft's `Step`, `Ready` and `HasReady` | 4.7 | 4.0 |
| Of that, applying entries | 2.3 | 1.2 |
| Of that, prefetching | | 1.0 |

## The wrong guess: that allocations were the cost
The first and last rows of the first table do nearly the same work and make the same allocations, yet the cold write took twice
as long. The profile's top lines were functions such as `SoftState.equal`, which compares two words and took a third of a
microsecond. A write follows about thirty pointers on each replica, none of them cached, and waits for each in turn.

## What we kept
**Prefetching** (`replica/prefetch.go`). A round brings several cold replicas at once. Before any of them acts, a few short
loops read the memory that all of them will need, so that the CPU waits for many cache misses together. Requests now wait in their
shard until the turn, as messages always did, so that they are covered too. With that one call removed, a cold write takes
45.0 to 47.8 µs, against 36.1 to 39.9 with it. This is the largest gain, and it changes no state, so a field that it misses costs only time.
It cannot reach the leader's progress records, which are private to the library and cost about 3 µs.

**Deadlines that nobody repeats are dropped** (`replica/timer.go`). Every write set an alarm for the loss of its messages, and
200 ms later that alarm ran all the leader's duties on a replica that had gone cold again. Now each `Advance` computes the next
deadline afresh, and an alarm that rings before that deadline only sets a later one. For that, the last acknowledgement must cause an `Advance`,
so we removed the special path that spared routine acknowledgements one. It is cheaper to do the work while the replica is cached: 41.5 and 42.2 µs
became 38.6 and 40.4.

**Conditional writes of keys in memory are decided at once.** They used to wait a round or more for a read on another
goroutine, either before they were proposed or before they were applied. That path remains for keys that need the disk
([conditional-writes](conditional-writes.md)). We did not measure the effect on latency, because the machine was too busy.

**Each shard reuses its scratch space:** one storage batch with room for its records, one buffer for a proposal's payload, and one message for what
a replica tells its own Raft. The buffer relies on Raft copying every proposed entry, which it does. These are most of the 28 allocations that went.

**The log keeps room for a frame's padding.** A frame that nearly filled its buffer was copied whole in each sync, and the larger buffer
was thrown away. That was 0.9 µs of a write on the busy range. The benchmark's frames are all of one size, so real nodes will gain less.

## What we tried and did not keep
None of these was committed. Each was a change of a few lines, made to find the most that the idea could give.

| Idea | With, µs | Without, µs | Why not |
|---|---|---|---|
| Raft's synchronous mode, which builds no storage messages (120 allocations) | 33.4 to 36.6 | 36.1 to 39.9 | It counts the leader's own copy at `Advance`. Either the leader waits for its sync before every `Ready`, or an entry commits without a synced majority |
| Reading committed entries from our log, and never from `Ready` (135 allocations) | 35.7 to 37.0 | 36.1 to 39.9 | Raft would not know what is applied, which guards elections and changes of membership |
| Huge pages for the heap | 48.7, 52.0 | 49.2, 52.7 | No gain that we could see, as in [cpu](../measurements/cpu.md) |
| Profile-guided optimisation, from real nodes' profiles | 36.4, 36.9 | 36.7, 38.6 | No gain that we could see here. We did not measure the rest of the node |
| A fast path for varints of one byte | 35.4, 39.8 | 36.7, 38.6 | No gain. The time in that function is the first read of the message |

The first row also shows that under 70 allocations is out of reach with this library. Every field of its messages is a pointer, and it
builds two commit notices for each entry whether or not they are sent.

Three more ideas were too small in the profile to try: a turn's fixed cost for its 16 shards, a closure for each request, and
the notices that an idle range sends a second after a write, which are 0.3 of a cold write's 4.3 messages.
