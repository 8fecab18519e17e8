# An election that needs a very late voter takes over 5 s

Status: open.

**Open.** The outage [now ends](slow-voters-elect-nobody.md), but not always within the 5 s that are promised.

**How it shows.** A leader crashes, and the only other voter takes 1.3 s over each message. The range answers after about 6.5 s.

**Cause.** The old lease has to run out, which takes 1.2 s. Four round trips follow: the pre-vote, the vote, the new leader's first entry, and the write. So the range is silent for
1.2 s + 4 × the round trip, with the syncs, and that passes 5 s at a round trip of 0.95 s. A tie, or a second faulty leader, uses up the margin sooner.
A disk adds up to two syncs to each trip, so one that is nearly slow enough to count as stalled does the same. The simulator gives every range 5 s. It counts a miss under this bug's name, and prints the seed, only if the range needs a disk slower than 250 ms, elects a leader meanwhile, and answers within 5 s more. Any other miss fails the run.
On real file systems, with one node killed and flushes of 200, 240 and 300 ms on the other two, `disk-slow-election` of `tools/check` saw 5.3, 6.0 and 7.8 s.
A trace of that scenario shows no wasted term for the dead node's ranges. A sync of the log is two flushes, and on a busy node each of four steps waits for two syncs: the candidate's term, the vote, the first entry and the write.
That is 1.2 s + 16 flushes. Each save of [the sightings](../decisions/old-disks.md), once a second, puts more flushes in between, and single syncs took up to five. With those saves turned off the gaps were 4.7, 5.1 and 7.0 s; they stay, since they catch old disks.
Two runs of one program differed by 0.6 s. The other ranges [held needless elections](brief-stall-deposes-a-needed-leader.md), which is mended.
With a delay of 0.7 s, `net-needed-is-late` sees about 4.2 s. It used to see up to 9.1 s at times, because of [a split vote](yield-ends-before-the-answer.md) and [a lack of credit](stray-calls-empty-the-pool.md).

**What was tried.** No term is wasted any more. Sending the write with the first entry would save one trip, and move the limit to 1.27 s. No protocol meets 5 s at every delay.

A voter whose round trip takes over 2.4 s [counts as down](voter-a-lease-late-is-taken-for-dead.md), so a range that needs it refuses for as long as that lasts.

**Test.** The scripts `very_late_voter_answers_in_time` and `needed_voter_is_seconds_late`, which are expected to fail.
