# The log's parity drops writes that version 0.1.0 has confirmed

**How it showed.** A cluster's only node went back to 0.1.0, confirmed a write, and lost power. The last page of its log became unreadable, and this version started on it. The key had its old value, and the store
was kept. The author of [the parity](bad-log-record-costs-the-store.md) had foreseen that, and a tester of the fix showed it on ext4, in two runs of two. A page that reads with wrong bytes did the same.

**Cause.** Version 0.1.0 rarely syncs the mark. So both marks still ended where the parity did, and what followed in the rebuilt page passed for never acknowledged.

**Fix.** That version does sync the mark as it opens the log, with the exact end of the last frame. This one writes one byte more in the first mark than in the second, which means the same to both,
and uses the parity only beside such a pair (`twin` in `raftlog/parity.go`).

**Cost.** The first start after 0.1.0 can rebuild no page, and retires the store as it did before there was a parity. The tester's case now ends so.

**Test.** `TestAParityIsNotUsedOnceTheFirstVersionHasOpenedTheLog`.

A tester took clusters of one and of three nodes to this version and back under load, with stops and kills, and lost nothing.
