# Copied directories wait for a rotten entry of which there is a sound copy

**How it showed.** The simulator found it, once [`TestCopies` was stricter](../measurements/test-changes.md#a-stricter-testcopies): 4 seeds of 15,000 left a range without a leader although all its nodes were up.

**Cause.** The longest log was that of a voter in which an entry had rotted that nobody knew to have committed. That voter waits for a snapshot from after the entry, which takes a leader. But a replica [in doubt](copied-directory-votes.md) elects no shorter log.
The entry itself was sound in a learner's log, or in those of voters that lacked only later ones.

**Fix.** When a replica in doubt asks it where its log ends, a waiting replica asks the others for its lost entry, by index and term. It writes that again with all that follow, as one change. Any snapshot then brings it back, and it can be elected.

**Cost.** Two new kinds of message, which a node that runs 0.1.0 is not sent. The rest of that log is read on the loop, so the entry is not mended if over 16 MiB follow it. The range then waits, as for [an entry that no one else has](copy-waits-for-a-rotten-entry.md).

**Test.** `TestARottenEntryThatCopiesWaitForIsMended`.

A tester read the fix for lost entries and panics, ran 4,000 seeds of `TestCopies`, and found none. Its test fails without it.
