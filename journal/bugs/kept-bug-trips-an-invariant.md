# A kept bug was caught for the wrong reason

**How it showed.** `TestDeliberateBugs/head-gives-up-alone` failed every time: its script did "not report [linearizable]", and nor did any other.

**Cause.** The simulator had begun to call `Chain.CheckInvariants`. The patch took the head off a chain without mending the chain's counts, so the script stopped
at `invariant broken`, before the wrong answer that the patch is kept for. The test did not print what the script had reported instead.

The patch had a second weakness, which gives the same message, but was not the cause here. With one line of context it fitted `Collect` as well as `GiveUp`, and git takes the nearer.

**Fix.** The patch keeps the counts right, and is anchored on lines that only `GiveUp` has. A hunk that fits in two places is now an error, and a script that misses its bug has its output printed.

**Test.** `TestDeliberateBugs/head-gives-up-alone`, and `TestKeptBugsAreCurrent` for the anchors.
