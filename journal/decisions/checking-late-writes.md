# How the simulator checks a write that is logged after its deadline

**Problem.** In CI, seed 1769 failed with "increment returned before its call". The leader of two voters was frozen with its clock from 5.26 s to 18.54 s, and its follower paused.
The increment began at 8.84 s, with its deadline at 10.05 s. It reached the store at the thaw, was logged before the follower had spoken, and applied 3 ms later.

**The checker was wrong.** The promise is that any read after the deadline tells for good, and no read missed this write. The checker began the write's interval at its arrival at the store, and ended it at the deadline, which leaves nothing if it arrives later.
The promise of the Go client's `ErrUnknown` is worded more strongly, and has [an open bug](../bugs/late-write-follows-a-later-one.md).
A first guess was that the follower's recent promotion mattered. It does not: `frozen_leader_logs_a_late_write_that_no_read_has_missed` shows the same with three voters.

| Option | Verdict |
|---|---|
| Have each write wait for a follower's clock | A round trip each. It [lost before](../bugs/frozen-leader-applies-late.md) |
| End the interval at the write's arrival | Too lax: a read between the deadline and the arrival could miss it. The old allowance for a write that was overtaken had that hole |
| Move the call back to the deadline | Too lax: it passes a write that arrives late with no clock at fault, and gives expiring keys an earlier start |
| **End it at the arrival, and move behind it every read of the key that began after the deadline** | Chosen, in `holdToDeadline`. The arrival must still be in time by the slowest clock. It also closes that hole |

The script fails under the old checker as the seed did, and under the new one with either of the kept bugs `read-passes-an-overdue-write` and `answer-brings-no-clock`.

## Allowances that are wider than the manual's
The manual asks that one clock keep running, of the leader and the follower that confirms the read. `settledBy` does not know who those were, and goes by the slowest clock in these cases too. None allows more than was lost.
- Any two nodes have lost time, though one of them may have no replica of the range. A loss counts for a second and 32 times its length after it has ended, since it can hide another until a peer has seen it.
- Any node has started, from a second before the call, with or without a reboot.
- The range had one voter at the call, though it may have more by the read.

Whether the product needs any of these was not tried.
