# Each `RENAME` makes a key's time to live a little longer

**How it shows.** An independent test of transactions renamed a key with 10 s to live back and forth between two ranges. It was still there after 11.34 s and 1,184 renames.

**Cause.** `RENAME` reads the time that is left, and gives it to a Put, which counts from when it is proposed. The time between the two is added. `EXPIREAT` and `PXAT` in a script gain that time too, but only once.

**A wrong guess.** We had argued that no fix could exist. Ranges' clocks are unrelated, so if the key is never to be early, each rename gains a message's time at least.
That is true, but the gains need not add up: a node that meets the key again has its own clock to go by.

**Fix.** A renamed key has an *anchor* beside its deadline: the ID of the process that first renamed it, and by when its time is up on that one's clock. Any other node that renames it notes its own such time in memory, under that anchor.
A rename gives the lesser of what the range says and what the note says (`program/anchor.go`). A new time to live removes the anchor, and the rename commits only if the anchor that it read is still there.
A clock that stands still, or a note that is lost, only leaves a gain in place. The anchor is a new format, so this waits for cluster version 0.4.0.

A key with 100 s to live was renamed every millisecond, through nodes drawn at random, in a model of the rule. It was late by:

| Rule | 3 nodes | 20 | 1,000 |
|---|---|---|---|
| No notes in memory. Others pass an anchor on, and replace it after a patience that doubles | Under 350 ms | 509 ms | Not run |
| **Notes in memory** | 57 ms | 61 ms | 70 ms |

| Not built | Why not |
|---|---|
| Each stage takes off the time for which it has held the step | The time on the network would still add up |
| Copy the deadline if both keys are in one range | It does nothing across ranges |
| Notes alone, by key and deadline, with no format | A new time to live that gave the same deadline would end early. And no node would know a key that another has renamed |

**Cost.** 16 bytes for each renamed key that has a time to live, which also count toward a transaction's 32 MiB. A node keeps up to 28,000 notes.
A key's gains can still add up if it never returns to the first process, and each other node renames over 14,000 such keys before it meets that one again. [That has its own entry](renames-by-strangers-add-up.md).

**Tests.** `TestRenamesKeepADeadline`, `TestAKeyThatIsRenamedThroughManyNodesEndsOnTime`, `TestAnAnchorLastsAsLongAsItsTimeToLive`, `TestARecordKeepsTheAnchorsOfItsLocks` and `TestAClientCannotUseAnchors`.
