# `recover` blamed a sound network if a wiped node joined during its census

**How it showed.** An independent test of recovery began it just as two lost nodes started again with empty disks. In 2 of 60 tries it exited with `n8 answers other nodes, but not ...: mend the network between them`. Nothing was lost.

**Cause.** The census found no member at the address. The node then joined, and the survivors, which are asked to try such addresses, reached it.

**Fix.** Before it blames the network, the census tries those addresses again itself. If the node now answers, it has joined meanwhile, and the command starts over as it does after any other join.

**Cost.** A true fault of the network is reported up to a second later.

**Test.** `TestTheNetworkIsNotBlamedForANodeThatJoinsDuringTheCensus`. The race is too rare for real nodes to confirm the fix.
