# A token vouched for a disk from before a run that it had not seen

**How it showed.** An independent check got a stale read from real nodes in three ways. In each, C is down and B is stopped. B then runs without advancing its token, and acknowledges a write with A. A and B are killed, B gets back the
disk that it had at the stop, and C starts. The token fits that disk exactly, so B is in no doubt, and it and C elect a leader that lacks the write.

| B had run | Why the token stayed |
|---|---|
| From a copy at another path, which the operator rightly trusted | A token belongs to a path |
| Unable to write a new token, as on a full tmpfs | The old one was kept, on the argument that it names an earlier boot. But so does the old disk |
| With 0.2.0, after going back | That knows no tokens |

With C up during that run, the first and the third gave no stale read, since C had seen the later boot.

**Fix.** Before each boot, a store deletes every token of its own on the machine but the one that it will advance, and does not start if it cannot. While a node can go back to 0.2.0, a token does not count beside files that look copied.

**Cost.** Until an upgrade is finished, a restart after `chown -R` is in doubt. Two clusters on one machine that were copied from each other put each other's restarts in doubt.

**What is left.** A run on another machine cannot delete the token, and blocks that are put back in place do not look copied. Both need a voter that was down during the run, and docs/guarantees.md states them as an assumption.

**Tests.** `TestForgetfulVoterWhoseCopyRanFromAnotherPath`, `TestForgetfulVoterThatCouldNotReplaceItsToken`, `TestForgetfulVoterFromBeforeItWentBack`, `TestABootRevokesTheTokensThatItDoesNotAdvance`.
