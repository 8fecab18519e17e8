# Logs were compared only beside a suspect

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), and is part of [what earlier fixes left](fork-beyond-comparison.md).

**How it showed.** By reading, and then in a unit test. Both histories had an election in the same term, and the copy was down when the witness returned. No peer could tell of the copy's boot, since it ran 0.1.0, or had failed to save that and restarted.
The witness followed the others, nobody was warned, and replicas differed.

**Cause.** A replica compared its log with its leader's only if a witness gave it a reason.

**Fix.** Every follower compares with every new leader (`glance` in `replica/compare.go`). Without such a reason it follows at once and asks meanwhile, and again each second in which appends come, until it is answered.
It asks only how the terms began, which is in memory. That is not saved before an upgrade is finished, so until then it also asks for the checksum of eight entries. A difference sets the store aside, as any fork does.

**Cost.** No election waits for it, and no disk has to write. For each follower and election there are a question, an answer of up to 800 bytes, and one more heartbeat. During an upgrade both sides also read up to eight entries on the loop.
A witness may apply a round trip's worth of the other history before it stops. No format has changed.

**Test.** `TestAForkIsFoundWithoutASuspect` and `TestAGlanceDoesNotSatisfyAGuardedLog`. 3,200 seeds of `TestSeeds`, 1,600 of `TestDisasters`, and 400 each of `TestCopies` and `TestBadPages` found no false fork. The scripts that time elections pass unchanged.

On real nodes, both sides held an election in term 3, and the peer that admitted the copy could not save its boot. All were killed, and the copy stayed down. Without the fix no fork was found in two runs, and with it in both of two.
The scenarios `upgrade`, `disk-full` and `disk-stall` of `tools/check` passed. Failovers of thousands of ranges were not timed.

**Independent test.** No false fork and no wrong answer on real nodes, in four runs with 2.3 million confirmed calls. They had kills, power cuts, broken links, splits, moves, short logs, damage, eight recoveries, and nodes that went back and forth to 0.1.0 before the upgrade was finished.
With 4,000 ranges on three nodes, all took writes again 1.31 s after a kill, and 1.29 s with an earlier build (medians of nine). With the upgrade unfinished it was 1.32 s and 1.25 s. `many-ranges` passed. `net-needed-is-late` fails alike with and without the fix, at 5.2 to 5.4 s.
With the upgrade unfinished and values of 1 MiB, a failover of 20 ranges made the two survivors read 200 to 245 MiB, where they had read under 4. It took no longer, but the files were in memory. A slow disk was not tried.
`TestAForkIsFoundWithoutASuspect` fails without the fix. [The other test was too weak](../measurements/test-changes.md#comparing-without-a-suspect).
