# After a write's deadline, any read tells for good

## The problem
The manual told a program to read the key after `UNKNOWN` or `ErrUnknown`, and to repeat the write if it was not there. But the write could apply after that read.
A study of 0.4.0 froze the file system of three nodes for 4 s. Each `INCR` got `UNKNOWN`, a `GET` on another connection gave the old value, and the program repeated it:
**18 of 18 counted twice.** The Go client was misled 5 times of 5. No checker saw it, since all let an unknown write take effect at any later time, as linearizability does.

## What had to be closed
No leader proposes a write after its deadline, and a new leader applies an entry of its own term before it serves. So after the deadline only one write can still apply unseen:
one that the present leader has in its log. A transaction's `Decide` has its `Commit`'s deadline, and its keys in other ranges are locked before it is proposed.

## Options
| Option | For | Against |
|---|---|---|
| Every read waits for the unapplied writes of its key | No clock | Each read of a hot key waits for a sync, and each write must list its keys. And a write that is still on its way needs the deadline anyway |
| A leader with an overdue write serves no read | One comparison | A stalled or full disk would end reads of the whole range, which it does not today |
| Refuse a read while a write of its key is overdue (the study's trial) | 18 of 18 became 0 | It walked all proposals for each read. Writers with short deadlines could starve a key's readers. Reads under a lease still failed, 5 of 5 |
| **Publish the earliest deadline. Past it, reads enter the loop, and those of a written key wait once** | A read pays one load and comparison. Keys are listed only when a deadline has passed, and each entry once | A scan waits for all such writes, whatever their keys |

The last was chosen: `kv/replica/proposals.go`.

## Two races that the trial had
- **The loop may be held up between checking a deadline and appending.** A read on another goroutine could pass meanwhile. So the loop first publishes the deadline and then reads the clock,
  and a read takes the clock and then what is published. One of them sees the other. That costs a reading of the clock only when the published value falls.
- **The Go client took its context's time left, and then its own clock.** A pause between the two put the write's deadline after the context's. It now reads its own clock first.
  A slewed clock can end a context early, so a call waits out its own deadline before it reports the context's.

## What it assumes
The deadline is judged by the leader's clock. If that machine is frozen with its clock while a write is on its way to it, and still leads afterwards, the deadline is later by the freeze.
A cancelled call keeps its deadline: no message can take back one that is on its way.

## Tests
Two thirds of the simulator's clients now give their writes deadlines of 0.2 to 10 s, and the checker ends each such write's interval at its deadline. Three kept bugs each fail a script.
`TestAReadAfterAWritesDeadlineTellsForGood` fails on 0.4.0.

A wrong guess: a script for a write that the leader has given up first stalled all three disks. That showed nothing, since all reads were refused by then. It takes two stalled followers.
