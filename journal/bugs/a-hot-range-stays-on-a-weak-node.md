# A hot range stays on a node that is too weak for it

Status: fixed.

**How it showed.** In a growth from 12 to 20 cloud machines, the hot range went to a new node whose host then took 2 of its 4 cores. It stayed there for 150 s, and served 7,000 to 13,000 of its 20,000 writes a second.
1.1 million requests failed, while other writes had a p99 of 70 ms. That run had only 83,000 reads a second, by a slip in a script. [The next](../measurements/quarter-with-precedence.md), at the full rate, kept it on the same machine for 110 s, and failed 542,060.

**Cause.** A node passes on its hot range if its weight has fallen, or it is strained. Its weight stayed whole, since clients' credit kept the queue with them, and peers' probes did not wait.
To be strained, its loops had to be three quarters busy. But one range keeps only one loop busy: its two were busy for 0.8 to 1.3 s a second in all, while its mean write took 160 ms.
[An earlier run](../measurements/quarter-with-fewer-rules.md) also had a leader that kept the range without being called slow.

**Fix.** A node also counts as too weak for its hot range while its median write is over 100 ms, and three times that of the usual node. The comparison keeps distant clusters out.
If the followers are the cause, the range tries each voter once, and ends where most of it was served.

**Tests.** `TestAHotRangeLeavesANodeThatItOutrunsOnOneLoop` and `TestOnlyANodeWhoseWritesAreFarSlowerThanOthersIsOutrun`. No test has real processes, and in the one run on machines with the fix, that host took nothing.
