# Reads get a share of the CPU, and only the ledger refuses

All runs were on a machine that other work kept at two to eight runnable threads a core. A node's speed varied twofold within a run, so they show kinds of failure and not figures.

## Reads took the CPU that writes needed
A read from memory is answered at once. So it is never late, and [its credit](ledger.md) had no bound. With three nodes on one core and 3.75 reads offered for each write, 7 to 8 were served for each at two to three times the peak, and 16 beyond.
`bench surge` summed both kinds, and found a peak of 154,562 a second where writes had stopped keeping up at about 60,000. Its "half" was then an overload.

| Option | Why not |
|---|---|
| The pool of reads shrinks while the loops lag | Credit limits what is in flight. At a round trip of 1 ms the least pool allows 250,000 a second, and every connection may send one |
| At most so many reads for each write | A load of a hundred reads to a write would lose nearly all of them to one slow disk |
| The connection is not read | Its writes and pings would wait behind its reads |
| **Reads wait for turns that add up to a quarter of the cores** | Chosen. It applies only while writes are late and a loop has no rest, and never to a connection that takes less than an equal part |

With it, three times the peak had 3.9 reads served for each write, and 26,722 writes a second where the peak had 18,671. A read pays nothing for this unless the node is in that state. Then its median went from about 20 ms to 120.
A node goes by the cores that it may use, so five nodes that shared two cores still served 7.4 reads for each write.

The benchmark now counts, for the peak and for the share that is kept, only what is served in the offered mix. That lowers the peak and makes the share harder to keep.

## A client that is short of CPU stopped sending
At 1.6 times the peak, with two cores for the load, the nodes were a quarter busy and served 0.24 of the peak. The client's queue was full of calls that it would never send, and their refusals were behind. A new call could neither go nor wait.
After 4 s each such call also started a goroutine, and every refusal took the lock that the reader needs. Stale calls now leave the queue at once, the timer wheel ends them itself, and a full queue refuses without the lock.
Only the first has a test, and the three were not measured apart.

**`bench surge` has not been seen to meet its limits.** Ten times the peak of five nodes on two cores was 1.7 million requests a second and twice as many retries, at about 8 µs each. No 30 cores make that, so five nodes now share one core.
Of its 30 cores the load got 4 to 8 here, and fell seconds behind in every run. No run with these changes had an election or ended a write as unknown, of the two that gave their figures.
In one, Porcupine could not decide a key in time, whose calls had been open for 25 s.

## Starved nodes
`bench starve` at a twentieth of its size, with faults of 12 s on old nodes, failed no request. Write p99 was back at once in `stop-25`, after 3 s in `sync`, and **after 6 s in `stop-90`, where 5 are allowed.** The longest stall was 186 ms.
That was one run. Two earlier ones gave no figures, and its other faults and joining nodes were not judged.

## A thousand clients
`bench crowd` ran with its 1,000 clients, on 3 → 5 and 4 → 7 nodes, since a process could have only 20,000 descriptors. **Every run failed requests, once the nodes joined or the clients restarted.** The load got 1 to 3 cores, and its own lag reached 10 s.
Before the growth, 16,000 requests a second had a write p99 of 8.8 ms on four cores for everything. The profiles showed three wastes:

| Waste | Now |
|---|---|
| Each list of leads had the client visit every range in it, which was 13% of the load's CPU in a steady state | It visits those whose terms are news |
| A client dialed every seed, and kept those connections beside its others | It dials one, and more only as they fail or take long |
| A node answered the ClientHellos of clients that had given up | It looks at the socket first. This was not in any of the runs |

A handshake took over a millisecond at the client. A restart of all needs 11,000, so it stops them for more than a second even on eight idle cores. We expect that alone to exceed the limit on p99, unless the growth takes over two minutes.
A cold client also fetches each route about five times, by arithmetic, since a lookup goes forward from a random key. [That was mended later](what-a-quiet-client-costs.md).
We tried giving no second connection to a client that has never had two calls open. A small call then waited behind the first large one, so it was not kept.

## What went
- Seven estimators of a value's length had three rates of forgetting and arithmetic of their own. They are one type, `sizes.Guess`. Each stage still has its own instance, since each sees other values.
- Three refusals outside the ledger: a read whose answer does not fit, one behind 8,192 at the disk, and a write without room for its old value. They are handed back, and wait. A value is not read again until it fits.
- The gate's notion of a stale call.

No duration was added. With the turns of reads and the rule for [silent ranges](../bugs/silent-range-is-sent-a-whole-credit.md), the code grew by about 450 lines.

**Answers are still forecast, and not reserved.** To reserve one, a read must state the most that it may bring, and clients of 0.2.0 do not.
A link of a chain, a forwarded call and a write whose stamp is far ahead are still turned back at once, since their routers must send them in another way. Those try again for 4 s.
