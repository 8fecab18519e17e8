# The simulator demanded a timely expiry where none is promised

**How it showed.** At `8a1d998b`, seed 1531 found a key with 8 s to live after an outage of 17 s.

**Cause.** The power of all nodes failed 0.3 ms after the key's write was answered, and the range had no other deadline. Two voters had the write, and the wall clock of one of them was wild. The third had no receipt yet.
So one wall clock alone vouched for the outage, and to believe it could expire keys early. [The guarantees](../../docs/guarantees.md#how-late-a-key-may-expire) state this case, but the check did not know it.

**Fix.** The check lets a range be late if it has just those two faults as the nodes start again, and counts that as `outage-unvouched`. To end the case itself, a range's first deadline would have to wait for every voter.
The case is [an open bug](first-deadline-misses-an-outage.md), with a test of its own.
