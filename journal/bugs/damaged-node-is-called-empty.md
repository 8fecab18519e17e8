# A drain called a node empty whose damaged files held the last copy of a range

**How it showed.** An independent tester of [the fix for a forgotten node](needed-node-is-forgotten.md) moved a range to a node while another voter was away, and wrote a key. After a restart of all nodes one voter was lost, and the new one set its store aside.
`drover drain --wait` said that this node could be switched off, while the range was down. `drover recover` then did not ask for it, and gave the key's old value, three times of three. The drain said the same of a node whose replica had lost its data, and kept its log.

**Cause.** The planner had the range only from the voter that had been away. So it went by the node's own count, which leaves out replicas that wait for a copy, and kept files.

**Fix.** A node that has such a replica, or has ever found damage, must also pass the rule for a dead one: every range serves, and its leader has reported since.

**Cost.** The drain of such a node does not end while any range is down. A planner that runs 0.1.0 keeps the old rule.

**Test.** `TestADamagedNodeIsNotCalledEmptyWhileARangeIsDown`. In the tester's script the drain now waits, and `recover` gives the new value.

Another independent tester restarted the planner 14 times during such a drain, and woke a paused leader with the old descriptor while a dead node was drained. The drains waited, and the first ended after `recover`. The test fails without the fix.
A store whose identity could not be read [was not counted](unidentified-store-is-no-damage.md).
