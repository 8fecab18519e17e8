# A clock that had gained, and was right again, expired keys early at the next election

**Who found it.** An independent test of expiry.

**How it showed.** A follower's clock gained 0.9% for 135 s. The leader was killed 33 s later, and its quiet ranges' keys expired 0.4 to 0.5 s early.

**Cause.** A voter took its present gain off the whole age of its receipt. As that fell to nothing, the time gained earlier came back.

**Fix.** [The agreed clock](fast-clock-expires-keys-early.md) remembers the node's lead at its last 1,024 changes of pace, a second or more apart. A voter takes off what that lead has grown by since its receipt, or its present gain if that is more.

**Cost.** About 16 KiB on a node whose clock gains. The history ends with the process, so a gain that ended before a restart is not taken off. That was not tried.

**Test.** The script `follower_that_once_gained_makes_no_key_early`.
