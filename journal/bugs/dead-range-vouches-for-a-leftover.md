# News of a dead range deleted its last copy during a recovery

**How it showed.** In the simulator. A node had the only copy of some dead keys, in a [leftover](missed-split-deletes-the-other-part.md), and a recovery had fenced them. Its range map then showed the dead range, of which it
was no member, and it deleted the leftover before the keys had been rebuilt.

**Cause.** `Store.vouchFor` took any later descriptor without this node as proof that the keys are safe elsewhere.

**Fix.** A range that a fence covers vouches for nothing. The leftover stays until the rebuilt range has three voters, like a replica that is set aside.

**Test.** `TestADeadRangeVouchesForNoLeftover`.
