# A move's target took the term from a voter whose election was slow, and was faulty too

**How it showed.** In [seed 71016306](rare-silences.md), a leader was clogged as a move demoted it. The move's target, whose appends were lost, won the next election and led for 2 s. A write missed its limit of 5 s.

**Cause.** The two voters that stay are a majority of a joint range, so they campaign before the two that change places. But that gives them only 400 ms, and their disks were slow.
A replica leaves time to a candidate that it has voted for. The target had a longer log, so it had refused its vote, and began a new term just before the deciding vote was cast.

**Fix.** A replica that changes places backs a voter that stays once that has won its pre-votes, whether or not it could vote for it. As after a vote, that ends when the candidate gives up or falls silent, or after 2 s.

**Cost.** If that candidate is the faulty one, and can neither win nor find that out, such a replica waits for up to 2 s, as those do that voted for it. No format changes.

**Test.** The script `mute_node_succeeds_a_clogged_leader`. Of 120 variants, with flushes of 120 to 230 ms and other moments for the clog, 10 failed before, and none does now. One with 250 ms [still does](rare-silences.md).

**Independent test.** An independent tester read the change, and found no fault. The test fails without it.
Another killed and paused five real nodes 27 times during 147 moves. None of 11,507 confirmed writes was lost, no increment applied twice, and `verify` agreed. That had no slow disks, and did not time the elections.
