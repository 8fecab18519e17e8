# A disk that fails most reads holds up the node's loop

This bug is open.

**How it showed.** After a restart the loop reads back the entries that storage has yet to apply. If three reads in five fail, 2,500 of them pause for 10 s in all, and the node serves nothing meanwhile.

**Cause.** Those reads are made on the loop, and pause between their tries so as to outlast a brief outage.

**What was tried.** [The first tries follow at once](failed-io.md#a-restart-on-a-disk-that-fails-some-reads), which is enough for a fifth. Making them beside the loop, as a leader's reads for a follower are, was not tried.

**Test.** `TestADiskThatFailsMostReadsDoesNotHoldUpTheLoop`, which is expected to fail. It adds up the pauses, and runs no node.
