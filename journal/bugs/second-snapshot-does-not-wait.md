# During an upgrade, only a replica's first offer of a snapshot waited for a comparison

It was left by [the wait for a member that remembers](snapshot-asks-only-its-sender.md).

**How it showed.** By reading, to an independent check, and then in a unit test. No run has shown it.

**Cause.** A replica noted once when its wait would end. If that snapshot never came, as when its sender died, the replica lived on with a wait that was over.
Any later offer was admitted at once. The members were still asked, but their answers raced with the data, so a log that had forked since could be replaced unseen.

**Fix.** The wait begins again if the log's end has moved, or if the last wait ended over 10 s ago. That time doubles with each lapse, so that a sender which offers rarely is not refused for ever.

**Cost.** Until an upgrade is finished, such a later snapshot also begins 0.2 to 1.5 s later.

**Test.** `TestALaterSnapshotWaitsForAnAnswerOfItsOwn`. `TestRareOffersAreNotRefusedForEver` guards the doubling.

**Independent test.** The first test fails without the fix. An independent tester had a real node need 20 snapshots under writes before an upgrade was finished, from 0.1.0 and from this version, while one sender was killed, and one of 0.1.0 paused for 12 s.
It caught up both times, no write was lost, and the replicas agreed. A fork between two offers was not tried.
