# A sound store can be set aside behind a leader that runs 0.1.0

**Fixed.** No log is guarded any more, since [an old disk does not vote](../decisions/every-start-is-in-doubt.md). A store is set aside only on proof of a fork. What follows is the entry as it was.

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), during an upgrade. No write is lost, and the store's files are kept.

**How it showed.** A tester of [the fix that causes it](fork-outlasts-its-evidence.md) found it by reading, and a unit test shows it. No run has. A node finds that a peer has run from an old copy, and guards its logs of the ranges that they shared.
One of those is led by 0.1.0, and can commit without this node. The replica does not follow. When a snapshot or its removal comes, the whole store is set aside, with the warning that writes may be lost, although the leader had all its entries.

**Cause.** An old copy can give one term two leaders, so equal indexes and terms prove nothing, and a guarded log waits for a checksum. Version 0.1.0 sends none. What it does send is the same whether the logs agree or not.

**Why it is not fixed.** These were weighed, and none was built:
- To follow, or to accept the replacement, drops the only copy of confirmed writes if the logs do differ. That is the bug which the wait has fixed, and it is worse.
- To refuse the snapshot and the removal only puts it off. Once the leader is upgraded its entries are gone, and how terms began is not saved until the upgrade is finished.
- The replica could reject appends that fit, so that the leader sends the earlier entries again. Raft never sends what it has seen acknowledged, and sends a snapshot if it has dropped the entries, which brings the very end that was to be avoided.

**Test.** `TestASoundLogOutlastsALeaderThatCannotCompare` is expected to fail.

**Independent test.** By reading and by a unit test only. The three reasons hold. But the leader's version is not the only way there: the test's removal sets the store aside in the same way when the upgrade is finished and no leader has been heard.
Any guarded replica ends so if a snapshot or its removal comes before it has caught up, which is [the rule for a guarded log](forked-log-is-overwritten.md). A leader of 0.1.0 only keeps it from catching up. [That is now fixed](sound-store-is-replaced.md) where the record of how terms began shows that the log agrees. It cannot before the upgrade is finished, for a term that began before that on a node which has restarted since, or after 16 more terms.
The whole store goes, and the copy retires too, so a range that had both as voters then needs `drover recover`.
