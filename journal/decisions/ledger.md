# One ledger on each node

## The problem
[Credit](admission.md) was meant to be the only admission control, and about 25 other things came to hold back or refuse work. We knew from these:

- On twelve nodes of 4 cores, reads waited for up to 4.3 s behind writes, although they never enter the loop. They shared a connection's credit.
- One load machine fell 3 s behind, and had 181,835 of a run's 192,157 failed requests. Its queue refused whatever had waited a second, also while it was shrinking.
- While some ranges waited for snapshots, a client got 3% of its writes through. Three timers were meant to find silent ranges, and their test failed on a crowded machine.
- Beside 800 writers of 1 MiB, nodes spent their CPU and memory on reading values that they then refused. A light client saw gaps of 8 to 9 s.

## The design
docs/internals/architecture.md describes it. These are the choices.

| Choice | The other way | Why not |
|---|---|---|
| A range owns what it has earned, an equal part of the portion and one small call, and borrows the rest | It may take at most a share of what is free | A thousand silent ranges leave nothing free |
| | Each range may always send one call | With a thousand ranges that is more than a starved node serves. So it holds only while the pool is full, and the ledger catches the burst |
| | The node returns the credit of calls that wait for their range | It needs a timer again, on the node |
| Reads, small writes and large writes each have a pool | One pool, and a higher portion beside large calls | Late calls of one kind took the credit of all |
| A queue refuses only while it does not shrink | No refusals before the deadline | In a lasting overload every call then waits for seconds |
| A stage that is short hands the write back, and the ledger starts it again | The write waits in its replica | Some shortages concern one call, which would hold up its range. And each replica would need an alarm |
| | The ledger asks each stage first | Most shortages are one range's, and only its loop may look at those |
| A write larger than its portion books its room | It waits unread in its socket | Pings wait behind it, so its client takes the node for silent and the write for undecided |
| A new session waits unread, as before, with a queue for each credential | It waits in the ledger | In order of arrival, a deep flood puts seconds ahead of everyone. By connection, a burst takes a round for each session |

The same `gate` divides a connection's credit and the node's room.

## What each change did
All runs had four cores of a busy machine for nodes and load together, and were made once.

| Change | Run | Before | After |
|---|---|---|---|
| Credit by range | A range takes all credit, and another makes a call at once | It waited 200 ms or more | It does not wait |
| Headway | A client at 21,000 requests a second is stopped for 3 s. The nodes are the same | 32,973 refusals, with the client of 0.2.0 | None |
| Booking | 800 open puts of 1 MiB, against 4 | A tenth was the test's limit | 146 a second, against 160 |
| Booking | 100 such writers, on nodes of 128 MiB | 115 to 143 MiB, and up to 180 when starved | 91 to 107 MiB |
| Credit by kind | `bench surge` at 1.6 times the peak, two writes to each read | Reads waited as long as writes | Read p50 7 ms, write p50 98 ms |

`overload-many-clients`, `-redis`, `-retries` and `-large-values` of `tools/check` passed, with no write in doubt. The last had a gap of 4.7 s, where 5 are allowed.
`bench failover` met its limits with four nodes and 11,500 requests a second. `bench starve` was not run to its end.
The two tests of a range that falls silent passed 200 times each, under the race detector on a busy core.

## How deep the queue may be
Credit at first allowed what was answered in 50 ms and the pool, which shrank once most calls took 100 ms, but not below what was served in 100 ms (`5f23d466`). With that build, 12 → 20 nodes of 4 cores
**still failed 61,432 requests, and refused about 3 million attempts.** Hosts withheld up to half of some nodes' time. Those nodes led little, their few writes took over 100 ms for their work as followers, and their
credit stood at 6 to 15%. The hot range then came to them with 20,000 writes a second. No node refused a write for lack of room: the clients did, for lack of credit.

The floor was a ratchet: each dip in the rate lowered it, and only prompt calls raised it. So what is served in 100 ms is now added to the pool, and calls are late after 150 ms.
Below that, credit limits no rate. To keep p99 in an overload, a queue stands after 150 ms in place of 250.

| Three nodes on one core | The floor | The sum |
|---|---|---|
| Writes a second at the peak; at 1.2 times its load | 12,437; 9,855 | 13,352; 12,706 |
| Write p99 in a lasting overload, where the load kept up, ms | 455 to 459 | 422 to 602 |

Other work landed between those two runs. The sum has not been run on many machines.

## What failed, and wrong guesses
- *Any shrinking counted as headway.* The queues of 2,000 clients hold a few calls each, and shrink by chance. The model's p99 rose to 1.7 s. A queue must now shrink by 32 calls too.
- *Questions for a range's clock earned credit,* so a silent range got a tenth more than the pool.
- *We expected the code to shrink by 1,300 lines.* It grew by about 850: there had been no fair queue on the node at all.

## What it costs
- **Reads now take CPU from writes in an overload.** At four times the peak's load, three nodes on one core served nearly all reads, and half of the peak's writes.
  `bench surge` takes the most that was served for the peak, whatever its mix. So it now finds one that is up to 1.5 times the old, and its "half" is near the limit for writes. On four cores its load then fell behind, and it missed its limits on p99 and recovery.
- A booking is a round trip more. The first large write of each connection takes it.

## What went
Scouts; the exemption for silent ranges; the generations of overdue calls; the queue that passed a party; the pool's overdraft; the delay of refusals by portion; the inbox's two limits; its count of overdue calls;
the totals from the histograms; the count of refused bulk; a replica's four limits on unanswered calls; and two of the pacer's three fixed queues. That is twelve mechanisms, for four new ones: the gate, handing back, booking and headway.
Forwarded large writes got a limit at their leader, since they pass another node's ledger.

[A second pass](ledger-second-pass.md) gave reads a share of the CPU, and took in the estimators and the refusals that this one had left.
