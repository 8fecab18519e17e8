# Programs that lose a race take turns

**Problem.** [Programs starved each other](../bugs/programs-starve-and-queues-stop.md), and job queues stopped with no fault. Each earlier cure was a special case:
a loser moved to the queue of the raced key if all beside it declared that, and a range reserved a loser's keys against plain writes. [Two attempts](../bugs/script-on-two-busy-keys-fails.md) at more were refused for their price.

## The design
**A run that does not commit has found out what the next one needs.** That claims those keys, oldest first, and reads them side by side.

1. First runs stay optimistic, so nothing is sent for a key without rivals. After a loss the *queue* takes a numbered turn, so that its programs still commit together.
2. Claims lie in the memory of each key's leader. They only decide who goes first: conditions still decide what is right. So no split, move or change of leader need know of them.
3. A lower turn takes keys from a higher. Numbers are a logical clock, so whoever has met a turn gives its next a higher one.
4. A transaction that would change another's key is turned away at once, frees its locks, and takes a turn. Plain writes wait, and go before the next turn. Reads pass.

**No circle.** A turn waits for lower turns, for locks, and for plain writes that wait only for those. Nothing waits for a claim while it holds a lock or a core.

**Progress.** A turn keeps its number until its first program has ended, and so becomes the lowest. Then it can lose only on a key that it has not used before, which it claims next.

**Scouting** is for the other cause. A run that has waited 25 ms for single reads takes further keys for missing, and notes them. They are read together, and it begins again on what it has read.
At first that [failed some scripts](../bugs/scouting-fails-sound-scripts.md). Now scouting has a budget, and its keys, like a footprint's, are only hints.

## What a trial showed, and what differs from it
A throwaway patch on 0.5.0 confirmed the design, and these findings are its own:
- Transactions that *waited* at a claim starved: `MULTI` fell to 1 a second.
- Holders waited for a core behind runs that were bound to lose, and almost none of eight slow scripts ended. So they have slots of their own, which doubles the cores that scripts may take.
- With reservations left in, a mixed load was four times slower. With neither those nor claims, 30 first keys on one total fell to 46 a second, and some failed. So the old rules serve until `upgrade finish`, in `program/before.go` and `txn/reserve.go`, and go with the gate.

| In the trial | Now | Why |
|---|---|---|
| Claims were exclusive | A key that is only read is shared. A waiting plain write ends the sharing for higher turns | Otherwise one setting that all scripts read would put them in one line, or overlapping readers would keep its writer out |
| The turn travelled in a step's unused `Delta` | `Transaction.Turn`, which the port refuses from a client | A client could set that |
| Claims shared the credit of Prepares, and could be refused for room | They have a router of their own, and pass as a Resolve does | Those that wait would hold up the turn that they wait for |
| A footprint was not paid for, and a stale one could end a run as too large | It is paid for. A run that has read ahead and is too large runs again without | `ERR` must be true |
| Scouting counted as a loss, and all was read again | It stays within one attempt, and keeps its reads | A pass over 2,000 far pages took 2,510 reads. It now takes no more than without scouting |
| A turned-away program got `No`, with a place beyond all conditions | It gets a refusal | We first wrote it the trial's way. The simulator objected that a final answer was in no committed entry |
| Claims lapsed after 1 s, whatever the run did | A run renews them until its deadline | We had guessed that twice a script's time would do. In the simulator a program whose reads each met a dead node lost its turn twice, and took 5.2 s |

A reading of our own code found that a turn panicked if later programs committed beside its first, which had lost again. `TestATurnLastsUntilItsFirstProgramHasEnded` showed it.

## Figures
Three nodes shared three cores of a crowded machine, so counts say more than rates. The figures of 0.5.0 are the testers'.

| Script | 0.5.0 | Now |
|---|---|---|
| BullMQ's worker beside delayed adds | 0 of 4,001 | 3,951 of 4,001, as on Redis. In three runs beside two builds, about half of 1,900 |
| BullMQ with 1,000 due jobs, 5 ms away | 0 of 1,001 | 925 in 65 s, with no error. Beside two builds its script passed its 500 ms six times |
| A pop of two queues, in the last 12 s | 2 of 64,144 | 1,906 of 2,090 |
| Commands that read a key with eight writers | 15 of 30 refused | None of 30 |
| Unions of a set that is being written | 0 of 27 | 30 of 30 |
| A writer beside 30 whole reads, in 30 s | 14, and 2 failed | 119, and none failed |
| A pipeline of 128 on a set in several ranges | All refused | None, in 10 to 16 s |

BullMQ's trimming of finished jobs by age, across a boundary, completed 5 jobs of 5. That script was our own, with 3,000 jobs, and was not run on 0.5.0.

**Without rivals** nothing is claimed. These are calls a second from 50 connections, in three runs each, by turns with a build from before the change.

| Load | Before | After |
|---|---|---|
| `LPUSH` on 100,000 lists | 8,850; 8,114; 8,669 | 7,427; 8,989; 8,173 |
| `LPUSH` on one list | 7,773; 6,885; 5,961 | 6,152; 5,774; 5,674 |
| `RPOP` on one list | 7,262; 5,698; 5,785 | 5,381; 6,059; 5,700 |

The medians are 6%, 16% and 1% lower. One build's runs differ by up to 30%, and the builds also differ by other changes of the same hour. So a loss on the busy list is neither shown nor ruled out.

**The price:** rivals for a key get about equal rates, so the one that always won is much slower. The set's writer got one write for each union. These are calls a second, from one run each. A star means that some failed.

| Scripts | Before | After |
|---|---|---|
| On one key, on another, and on both | 68*, 3,896, 9* | 892, **589**, 270 |
| On a key alone, and from three other first keys | 2,496, 26* | **217**, 398 |
| 30 first keys and one total in another range | 354 | 325 |
| The same in one range | 996 | 900 |
| Three keys in all orders | 163 | 321 |
| Beside `MULTI` and `INCR` | 3*, 13, 120 | 214, 85, 253 |

**A dead node.** A slow script's node was stopped or killed, four times. Others on its key waited for 1.01 s at most, and none of them failed.

## What is left
- **The rate across ranges** is one commit at a time for each key, so hundreds of first keys on one total still overload it.
- A chain of n far keys takes n round trips in any design. Scouting finds one missing page for each command, so one command on thousands of members of a far collection is as slow as before. Times to live are still read one at a time.
- A script that picks a new busy key on each run, by time or chance, can still starve.
- One run may use 32,768 conditions and steps. BullMQ's first `removeOnComplete: {count}` over 6,000 kept jobs passes that.
- The simulator cannot run package `program`, which has goroutines. `TestEveryRivalEndsInBoundedTime` has a stand-in for it on real leaders, and `TestEveryProgramEndsInBoundedTime` has the real one on a stand-in for those.
