# Voters in doubt wait for good for a leader that has restarted

**Who found it.** Seed 74003432 of `TestSeeds` at `d2f1e14d`. All nodes were up and connected, and the range had no leader a minute later. No write is lost.

**How it shows.** The voters have rebooted, and are in doubt. One wins, sends its first entry, and loses power before it has stored that. The entry is held up on its way, and arrives after the first heartbeats of the winner's next boot.

**Cause.** The others then support that boot, and its heartbeats renew the support for ever. So they neither vote nor campaign.
Ordinarily the former leader's pre-vote ends that support. But its log is now the shortest, so `Doubt.Forbids` drops the pre-vote before `mayVote` has seen it. The doubt itself ends only by word from a leader.
They do keep sending it `KindNotLeading`, to get that word, but only a replica that leads answers those.

**Fix.** Where `receiveComparison` sends that message, it also calls `checkLeader`, which a former leader answers. Support ends, as ever, only on that leader's own word that it has given up its term.

**Test.** The script `doubters_follow_a_leader_that_has_restarted`, which failed before.
