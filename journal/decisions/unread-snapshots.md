# A new follower's snapshot passes by the caches

**The problem.** On cloud machines [46% of a new node's CPU was system calls](../measurements/full-on-six-cores.md), and 57% in a later run on 4 cores.
These VMs get their memory from the host as it is first touched, and a new node has touched none.

| Share of a new node's CPU, in profiles of four nodes | 48 → 80 on 6 cores | 12 → 20 on 4 cores |
|---|---|---|
| `write` of tables, which is the kernel zeroing pages for its cache | 17% | 19% |
| Huge pages for the row cache | 12% | 17% |
| Huge pages for the heap | 2% | 5% |

The first two are 5.5 and 3.7 CPU seconds for each GB that arrives. All the rest of receiving it takes under 4. A huge page holds its core for about 8 ms, in a kernel that does not preempt.
And two thirds of those bytes are followers', which nobody reads. They filled the row cache first, so the later leaders' snapshots found no room, and had to be warmed from the files.

## The design
A move for balance brings the leadership along if the leader is what leaves. The offer shows that, so no message changes. Any other such snapshot is not put into the row cache,
and its files are written with `O_DIRECT`, in both layouts. The flag is set for each write, so snapshots of both kinds still share a table.

| Not chosen | Why |
|---|---|
| The same for leaders' snapshots | In a large cluster the new leader sends the range's other two copies at once, and would read them from the disk |
| The same for drains and repairs | Their targets get leaderships afterwards, from among the ranges that they follow |
| Write through the cache, and drop the pages afterwards | It keeps the copy, and nothing says that the kernel hands out the same pages again |
| Touch the memory beforehand | That is the same work, and a node joins when it is needed |

On cloud machines the first two rows [then fell](what-a-snapshot-waits-for.md#on-cloud-machines-where-it-went-too-fast) to 13% and 10%, while two fifths more bytes arrived. For each byte that is a little under half of what they were.

## What it costs
- A follower that is made leader soon after a growth warms from the disk, and not from memory. If its leader has died, its first reads go there too.
- In Pebble part of the work is only put off. The first compaction of these tables reads them from the disk, into fresh pages. By then the node takes in no snapshots.
