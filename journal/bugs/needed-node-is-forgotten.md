# A node that held a needed voter was called removed, and forgotten

**How it showed.** An independent tester moved a range to a node while another of its voters was away, and wrote a key. After a restart of all nodes one voter was lost, and the new one's machine came up with an empty directory.
The cluster listed that node as `removed`, and then forgot it. Its sound disk was turned away, with the advice to wipe it, and `drover recover` gave the key's old value, three times of three.

**Cause.** As with [kept files](kept-files-go-on-an-old-view.md), the planner had the range only from the voter that had been away. A node whose address another store had taken counted as empty as soon as no known descriptor listed it.

**Fix.** Such a node is called empty by the same rule as any other that is dead: every range serves, and its leader has reported since. And no node is forgotten while a range is down.

**Cost.** While a range is down, such a node is listed as `dead`, and removed nodes stay listed. A planner that runs 0.1.0 keeps the old rule.

**Test.** `TestADisplacedNodeIsNotCalledEmptyWhileARangeIsDown` and `TestARemovedNodeIsNotForgottenWhileARangeIsDown`. In the tester's script the disk now rejoins, and the key has its new value with no recovery.

An independent tester also drained the displaced node, which stayed listed and rejoined. Both tests fail without the fix.
A node that runs, and has the last copy among damaged files, [was still called empty](damaged-node-is-called-empty.md).
