# `drain ADDRESS --wait` said "can be switched off" of a machine that held replicas

**How it showed.** An independent tester of the operator's tools started a node once without its disk, so that it joined as n4, and then with it, as n3. The node then hung. A drain of its address said that n4 was empty and could be switched off, while n3 held a voter of every range.

**Cause.** An address whose stores were all dead or removed named the newest. The wait looked only at newer stores at that address.

**Fix.** A dead store goes before a removed one, and the wait looks at every store at the address.

**Cost.** The drain of a machine also waits until the replicas of its earlier stores have been replaced.

**Test.** `TestADrainDoesNotVouchForAMachineWhoseOldDiskIsBack`. The tester's drain is now refused, as it is without the second store.

**Independent test.** The test fails with the fix undone, and the first tester's drain is refused. A machine of four was also drained just after it had been wiped, wiped twice, given its old disk back, and wiped and killed, and once by its new ID. Each wait ended, and no store at that address then held a replica.
