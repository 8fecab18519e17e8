# Four seeds failed by mistakes of the simulator

All are of the 100,000 from 74000000, at `d2f1e14d`. No write was at risk in any.

## A leader's last commit passed for a follower's guess
In 1000074006916, and 74089425 of `TestDisasters`, `durable` complained of an entry that two of three voters had synced.

**Cause.** The ledger looks at a store after each turn. A leader committed an entry and sent word of it, and a later shard of the same turn found a rotten entry of another range, which ends the process.
So the ledger first saw the commit on a follower. It took that for an inferred commit, which is allowed only in a joint configuration.

**Fix.** It notes the commits that a leader sends. If that dies in mid-turn, they are judged at once, as its own, by the same rule as at a turn's end. To excuse every follower that has a majority would have let wrong inferences pass, and to judge on arrival would have given the disks more time.
Both seeds then pass at their commit.

**Wrong guess.** A first test had the rotten entry in the same range. That never shows it, since a shard takes the news of a read before it sends.

**Test.** `TestALeaderThatDiesAsItTellsOfACommitHasMadeIt`, which failed before.

## The operator overlooked a range from before a merge
In 2000074018034 of `TestCopies`, a range with one voter answered nothing, for good.

**Cause.** The power went just as it had merged. Its node woke with the two old ranges, in doubt, and waited for `drover trust`, as the manual says. The simulator's operator gives that, but looked only at ranges that no merge had replaced.

**Fix.** It looks at those too. The seed then passes at its commit, with every check.

## A range that had just recovered counted as silent
In 74031999, `honest` found the status healthy although a range had committed no write for 24.5 s.

**Cause.** For those seconds a starved node, which alone had the longest log, won five elections and stepped down after each. It stayed after the sixth, and committed the end of a move. 70 ms later the status said healthy, and the next client's write succeeded after another 1.35 s.
So the status had been right throughout the outage, and the range did commit when it was called healthy. The check counts only clients' writes, and none had yet come through.

**Not changed.** To count other entries would hide a range that commits those and refuses every write. A false alarm in 100,000 seeds costs less.
