# One link lost its large packets, and the ranges that needed it stayed down

**How it showed.** An independent tester of [the fix for a node that loses large packets](mute-node-keeps-the-longer-log.md) had only the link between two of four nodes lose them, both ways, under writes of 3 KB. That cost nothing.
Then a third node was killed. The four ranges on those three nodes took no write until the link was mended, 25 and 45 s later, in two runs of two.

**Cause.** Both nodes led other ranges, with the fourth node as their majority, and went on sending each other those ranges' appends. These jammed each new connection, and with it the ranges that needed the link.
A node turned to small packets only once it abstained, and neither did: no majority found it slow, and it gave up no leadership for being ignored.

**Fix.** A node also turns to small packets if a connection has lately timed out to a peer whose heartbeats arrive, while some peer is unreachable, stalled or full. It keeps to them until none is, and only on links that have timed out.

**Cost.** A system call for each KiB on such a link meanwhile, even if it has been mended, or had only timed out in an overload. Snapshots still go in large packets.
A link that is needed for another reason, such as a third voter that lags, is not helped.

**Test.** `TestAJammedLinkIsNarrowedWhileAnotherPeerIsGone`. On real nodes the longest gap was then 3.3 s, and 4.8 s if both faults struck at once.

**Independent test.** The test fails with the fix undone. With one real node of three dead, 64 pipelining writers of 128 KiB got as much done as before the fix, also over a link of 100 Mbit/s. No light client waited over 1.7 s, and no count or read was wrong.
On the slow link 4 or 5 of about 2,450 large writes [ended as unknown](overload-ends-redis-writes-unknown.md) in two runs of four, and none in four runs of an earlier build. That was not traced: in six runs with the narrowing only logged, it was never called for, and no write was unknown.
After the link had jammed and been mended, the same overload got about half as much done (4,500 to 6,400 writes in 15 s, against 9,800 to 13,100), since the third node was still down.
If that node is dead before the link jams, the ranges [waited 5 to 6 s](jammed-link-times-out-twice.md), which is mended.
