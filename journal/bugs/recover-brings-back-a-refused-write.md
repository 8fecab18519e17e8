# `recover` brings back a write whose client was told that it had not applied

It is closed as a limit: no rule avoids it without dropping confirmed writes.

**How it showed.** Seed 74028878 of `TestDisasters` at `d2f1e14d`, one of 100,000.
n1 led, with a slow clock, and logged an increment that reached nobody. n3 and n5 elected n3, and split the range. The client's retry went to n3, which said truly that the key had moved and the write had not applied. The client ran out of time at the new range, and reported "not applied".
Then n3 and n5 were destroyed. n2 had been moved away, and had deleted its replica. So nothing that survived knew of the later term, and the replay took n1's log to its end.

**Why no rule can tell.** n1 logs a write, and hears nothing more.

| History | The other two | The client | A recovery from n1 should |
|---|---|---|---|
| 1 | Get the entry, elect a leader, and commit it | Retries there, and is told `OK` | Keep it |
| 2 | Do not get it, and elect a leader | Is told that it did not apply, or reads the key after the deadline and finds the old value | Drop it |

The other two are then lost. n1 has the same bytes in both, which the test checks. The answer in history 2 cannot wait for n1, since a majority must serve without it.

| Option | Verdict |
|---|---|
| Replay only what is known to have committed | Loses the last confirmed writes in the commonest disaster, in which a follower survives |
| Leave out the uncommitted end of a log whose own node led that term | Drops the write in history 1, although a survivor has it. With five replicas a follower can hold such an entry too |
| Never say "not applied" of a write that was once in doubt | Ordinary splits would give more unknown outcomes. And the client would then read the key, and be misled just the same |
| **Keep the write, and list its span** | Chosen. A confirmed write matters more, and the operator must check that span anyway |

Where any survivor does know of the later term, the replay [leaves the entry out](recover-follows-a-dead-split.md).

**What that means for the promises.** "Not applied, and never will" holds until a recovery rebuilds the key's span. So does "after a write's deadline, a read tells for good", in both directions: a write that the read saw may be lost, and one that it did not see may appear.
Both hold for all keys outside the listed spans and notes. A write that no leader ever logged cannot appear.

**The check.** `TestDisasters` now allows such a write only if its key is in a listed span, and its range had disowned an attempt that was in doubt. With that the seed passes at its commit.

**Test.** `TestARecoveryListsAWriteThatItCannotKnowToBeOverruled` plays both histories.
