# A fork went unnoticed if the boots that show it were told, or saved, too late

All cases begin with [a copy of blocks that has voted](copy-of-blocks-votes.md), and are what [an earlier fix](fork-outlasts-its-evidence.md) left. In each, the copy is down when the witness of the lost writes returns.

**How it showed.** By reading, and then in unit tests. No run has shown them.
1. The copy started 32 times or more unseen, and went down after a peer had admitted it, but before its notes had followed.
2. That peer voted with the copy, and crashed before it had saved the copy's boot.
3. That peer had as many boots as it may keep, learned some that filled a gap, and restarted.
4. That peer no longer had the boot that the witness saw, or had noted it with 0.1.0. No logs were compared, although they would have shown the fork.

**Cause.** A handshake told 32 boots, and a link was used at once. The file of older boots was written only if their number or the latest had changed, and at the limit neither does. Only a node that was known to have forgotten made replicas compare.

**Fix.**
1. The handshake tells the whole history to a peer that has not yet admitted that boot. The hello says which boot the dialer awaits, and offers its own. Notes no longer carry a history.
2. A new boot is admitted once it has been saved, or that has failed or taken 500 ms.
3. The file is also written if its oldest boot has changed.
4. Two witnesses that cannot judge a node know that (`Sightings.Unjudged`), and its ranges' replicas then compare their logs with each leader's. They guard nothing and warn of nothing unless the logs differ.

**Cost.** New fields at the end of a hello and a welcome, which 0.1.0 skips and never sends, so they need no gate. A store with over 32 boots spends one more round trip, and up to 90 KB for each connection that is then being opened, when it first meets a peer.
The first connection with a peer's new boot waits for two to four syncs. Beside a node that cannot be judged, a replica follows each new leader two round trips later, until its own node restarts. [What is left](fork-beyond-comparison.md).

**Test.** `TestAWholeHistoryIsToldBeforeALinkIsUsed`, `TestANodeTellsAllItsUnseenBootsToThoseThatCanReadThem`, `TestANewBootIsSavedBeforeItIsAdmitted`, `TestBootsThatFillAGapAreSavedAtTheLimit`, `TestWitnessesKnowWhenTheyCannotJudge` and `TestLogsAreComparedBesideANodeThatCannotBeJudged`.

**Independent test.** A tester found two bugs that the longer handshake had caused, both now fixed: [with TLS](long-history-is-refused-with-tls.md), and [where large packets are lost](long-history-needs-large-packets.md). Each of the four parts, undone alone, failed its test.
On real nodes, one disk took 250 ms for a sync, stalled, or was full, while a peer started 43 times, in one run beside 0.1.0. Writes resumed within 2.1 s, and `verify` passed. Two nodes with 2,800 boots each met as quickly as before on a link of 2 Mbit/s.
A copy of blocks started 40 or 150 times unseen, voted, and was killed with its peer after the first write. The fork was found, as it also was by the earlier build, and the same run without the copy set nothing aside.
With every replica made to compare, 400 seeds each of `TestSeeds` and `TestDisasters` found no false fork. Six scripts then failed, among them some that time an election beside a late voter. A delayed or lossy link was not tried.
