# A node stopped as if its log had forked, when a follower passed on an outdated entry

**How it showed.** At `b7fb4404`, seed 3116 stopped a sound node with "another disk has forgotten writes". Nothing had been forgotten.

**Cause.** A partition left the entry that ends a move with the leader and the move's target alone. The other two voters elected a leader, whose first entry took that index and committed.
When the network healed, the target [passed its entry on](followers-miss-the-end-of-a-move.md). A replica takes such a message from an earlier term only if it extends its log, but that rule compared only the index.
The message then went on under the receiver's own term, so it looked like a present leader that contradicts a committed entry.

**Fix.** The rule compares the term too, and the message is dropped. One from the same term or a later one is checked for a fork as before.

**Test.** The script `outdated_tail_is_no_fork`, and the kept bug `outdated-tail-passes-for-a-fork`.
