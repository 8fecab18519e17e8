# `recover` could never finish if the dead ranges had many long bounds

**How it showed.** An independent tester lost two of three nodes, with 2,601 ranges whose bounds had 4,000 bytes. `drover recover` barred and fenced, and then failed at every try with "request body too large". The keys stayed unavailable.

**Cause.** A survivor's job lists every dead span, with its copy, and goes in one call. Calls between nodes were limited to 64 MiB, though the answers that a job is made from may have 1 GiB.

**Fix.** The calls of a recovery have the limit of answers.

**Cost.** A survivor holds its job in memory, several times over. By arithmetic the limit is now reached at about 30,000 dead ranges whose bounds all have 4 KiB, which was not tried.

**Test.** `TestASurvivorIsHandedAJobLargerThanOtherCalls`. The tester's cluster is now recovered at the first try.

**Independent test.** The first case is recovered, and the test fails without the fix. With 7,000 ranges whose bounds had 4,096 bytes, on a busy machine, a run was interrupted after 130 s, and a second ended after 65 s with all 700 keys.
The survivor had `--memory 1GiB`, and reached 1.13 GiB, from 0.41 before the recovery.
