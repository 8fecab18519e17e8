# A nearly full voter refuses the only copy, which takes it for a learner

Status: open.

**Who found it.** Seed 74083342 of `TestSeeds` at `d2f1e14d`. No write is lost.

**How it shows.** Two of a range's three voters lose their data to damage. The third lags by two moves, and only one of the two has a log that continues from its copy. That node's disk is nearly full. It refuses the snapshot twice a second, and the range stays down until it has more room.

**Cause.** In the old copy's descriptor that node is still a learner. The sender allows for that, and offers a rescue. But `flow.RoomFor` goes by the role in the offer, and gives a learner only the room of its move.

**A fix that was tried, and is not in.** `RoomFor` gives every rescue the room of a voter. With that the seed and all scripts pass at that commit.
But a true learner could then take half of the reserve, for a range that gains nothing by it. The receiver's own log knows which it is, and was not asked.

**Test.** The script `nearly_full_voter_is_taken_for_a_learner`, which is expected to fail.
