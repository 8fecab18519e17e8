# A limited client's routes are cut to its grant

**Problem.** [Routes showed other teams' keys.](../bugs/routes-show-foreign-keys.md) A client can claim any version, so the cure must lie in the node, and released clients must find their way by it.
Their table keeps a range under its start, takes that never to change, and drops an entry only for one of a later era. It outlives every change of the grant.

| Option | Why not |
|---|---|
| Forward all of such a client's requests | A hop more for each, and a write is retried at its range |
| Split at each prefix's bounds | Up to 64,000 ranges that never merge, and a leak until each split is done |
| Split at the shortest key between two | It still shows most of a key that counts up, and older bounds stay |
| Cut each range at the prefix | After a split among the foreign keys, two ranges begin at the prefix, and the client keeps the first for good |

**Chosen.** A range that begins among foreign keys is shown as beginning at a made-up key just below the prefix, which ends in the list's version, the generation and the range's ID.
A later one thus shadows an earlier one. Foreign keys lie in a range that does not exist, on the first range's nodes, which deny the request. True ranges are shown in a later era, and so replace it when the grant widens.
A client that looks up a key a second time gets a route that begins just below that key, which shadows whatever has led it astray.

**What failed.** `TestVeiledRoutesLeadToEveryKey` runs the client's real table through random splits, merges, moves and grants. It showed three designs to leave a key out of reach for good:

- Each range reached over the foreign keys behind it, with no false range. After a merge its era kept out the ranges that a wider grant showed there.
- A refusal carried the range's own span. The client took that into an entry that it kept under another start, and then refreshed the wrong key. Such a refusal now teaches only the leader.
- A range that holds two prefixes was shown once. A stale entry at the second was then never shadowed.

The last design passed 20,000 seeds of 200 changes each, with nodes whose map or grant lags. But its keys were all short, and [a reverse scan got stuck](../bugs/reverse-scan-stuck-behind-a-veil.md). A made-up key is now longer than any true one.

**Cost.** A limited client has an entry for each prefix in a range. After a grant has changed, its first request for a key may take a few more tries. Others pay a test for nil in each refusal.
At first the hook took pointers to the request and the answer, which cost every get two allocations. The check of cost showed that.
It can still count its own ranges, and see their IDs and nodes.
