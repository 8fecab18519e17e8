# A copied directory gave a range the ID of another, whose keys were then gone

**How it showed.** An independent tester suspected it, and an independent check showed it on five nodes. Node 1 was copied, ran on, and split a range while nodes 2 and 3 were down. The copy then ran beside only those two, and split another range.
Both parts were `r1000010000`. When all nodes were back, a replica of one took the place of the other's, and that one's keys got `TRYAGAIN` from every node. It took no `trust-copy`, and no range had two histories.

**Cause.** A node numbers new ranges on from a count in `identity.json`. A copy has the count from which its original went on.

**Fix.** A node that starts as a copy leaps ahead by a random 0.05% to 0.1% of its remaining IDs. At first that is over 50 restarts of the original, and it keeps two copies apart unless by rare chance.

**Cost.** Each such start uses up as many as a million of the node's billion IDs, which last for over 5,000 of them. No format changes.

**What it leaves.** A copy that the node cannot tell from its original leaps by less. That is part of [an open bug](copy-of-blocks-votes.md).

**Test.** `TestACopyDoesNotReuseTheRangeIDsOfItsOriginal`. The five nodes lost keys in both runs without the fix, and kept them with it.

An independent tester ran the five nodes again, and every key was kept. The test failed in four runs of four without the fix, and passed in 19 of 19 with it, nine of them on one crowded core.
With an image of the disk in place of `cp -a`, the ID was still given out twice, so the README now lists that.
