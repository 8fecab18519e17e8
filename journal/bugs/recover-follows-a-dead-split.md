# `recover` follows a split or a merge of 0.3.0 that never committed

It is fixed wherever a survivor knows which term committed in that entry's place, or has the split that did. The rest is closed as a limit of logs that 0.3.0 or older wrote. An independent attempt to break the proof failed.

**Who found it.** A review of every place that infers a commit, after [such a split had lost writes](replicas-differ-in-their-records.md). The simulator then showed it. It has not been seen on real nodes.

**How it shows.** A leader is cut off, logs a split and dies. The next leader sets `z` from 1 to 10, and splits at the same key. The new part counts `z` up to 11.
Then the part's data is lost, but for the first leader's. `recover` gave `z` the value 2. It did list the span as rebuilt.

A merge was worse. Its dead entry passed for a copy of the merged range, which outranks every copy of the two old ones. So a write was lost that a surviving copy had.

**Cause.** A replay takes entries that may not have committed, on purpose, and finds a new range's log by its ID. 0.3.0 gave both tries the same IDs, and every such log begins at index 1 and term 1.

**Fix.** We first wrote that nothing which survives tells the two apart. But any replica of the old range, even a working one, remembers where its last 16 terms began, and each log how far it has committed.
The inventory now collects that. `plan.Replay` and `addMerges` take no entry of any kind that it overrules. Of two merges with one ID, the later term counts.

That left the likeliest case: the old range's logs begin after the dead entry, but still have the second split, which is as old as the part's log. We had wrongly counted it among those that cannot be told.
A leader proposes no split until it has applied all that earlier terms committed. So one of a later term that names the same generation proves the first dead, and the replay now stops there.

**Cost.** The part's writes are then left out, as they are with today's IDs, since the writes before them are lost. The inventory has up to two more small records for each replica.
At a split of 0.3.0 that is not known to have committed, a replay reads the range's entries of later terms.

**What is left.** All data of the old range is gone too, and its logs begin after both splits. No fix can exist then. Take a run in which the first split committed unknown to its leader, and in which the next leader logged other entries in place of its write and its split.
Both runs give the same descriptors and IDs, and 0.3.0 puts nothing of a part's birth into its log, so the same bytes survive.
Not to follow would in that case drop all the part's surviving writes, which is worse than the gap. Only an entry that 0.3.0 proposed can do this.
If such a part gets its first write after the upgrade, its [baseline](recover-stops-at-a-dropped-split.md) would not match. That is not taken for proof, since a leftover that has given up some of its keys does not match either.

**Why our checks missed it.** No test of recoveries staged two splits at one key.

**Tests.** The scripts `recovery_skips_a_dead_split`, `recovery_sees_a_split_repeated` and `recovery_skips_a_dead_merge`, and `TestAnEntryIsOverruledOnlyByProof`. `TestARecoveryFollowsNoDeadSplit` allows no gap with today's IDs. With those of 0.3.0 it demands that the keys be listed, with baselines and without.
