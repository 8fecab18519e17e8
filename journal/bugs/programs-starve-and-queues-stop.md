# Programs starve each other, and job queues stop with no fault

Status: fixed, once the cluster is at 0.6.0.

**Who found it.** Three independent tests of 0.5.0: of real Redis software, of collections, and of the limits.

**How it showed.** These are their figures. No fault was injected, and no answer was wrong.

| Load | 0.5.0 |
|---|---|
| BullMQ's worker, while 100 delayed jobs a second are added, in one range | 0 of 4,001 jobs |
| `BRPOP critical default` after a split between the two | 0 of 67,505. Sidekiq fell from 560 jobs a second to 10 |
| `ZUNIONSTORE` of a set that gets 80 writes a second | 0 of 27 |
| BullMQ with 1,000 due jobs in another range, 5 ms away | No job for 60 s |
| A pipeline of 128 `ZREMRANGEBYRANK` on a set in several ranges | All refused, every time |
| `HSET` beside 30 connections that read 100,000 fields | 7 successes and 12 failures in 30 s |

**Causes.**
1. A program commits only if nothing that it has read has changed, and waits only for those with its own first key. So of two with different first keys the longer always lost, and each loss made its next run longer.
   A loser could move to the queue of the raced key, but only if it changed that key and all in its queue declared it. Reservations held back plain writes, and never other programs.
2. Undeclared keys were read one at a time, and a late run was forgotten. So a batch of 1,000 never fitted 1.9 s.
3. Long reads stood in the queue of their key's writers.

**Fix.** [Turns](../decisions/turns-for-programs.md) for the first, and scouting for the second. Long reads have a queue of their own, which takes turns with the writers'. A pack that has scouted three times goes one command at a time.

**Tests.** `TestRivalsForAKeyAllGetTheirTurns`, `TestEveryProgramEndsInBoundedTime`, `TestEveryRivalEndsInBoundedTime` and `TestARunThatHasScoutedNeverCommits`. The decision has the reruns of the scripts, and the cost.
