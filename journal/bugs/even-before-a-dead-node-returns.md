# `wait --even` returned just before a dead node came back empty

**How it showed.** In `net-dead-after` of `tools/check`, the links of a dead node were mended. `drover wait --even` returned half a second later, with that node still dead and empty. It revived within a second, and a fifth of all replicas began to move.

**Cause.** "Even" left out every dead node that holds nothing, even one whose reports were arriving.

**Fix.** The cluster is not even while a dead node reports, unless its disk has stalled, or it has had 10 s free of trouble in which to come back.
A node whose links have been broken for longer than that since it was emptied is left out again, until it asks to come back.

**Test.** `TestTheClusterIsNotEvenWhileADeadNodeIsAboutToReturn`. That scenario no longer shows it, since it [first waits](../measurements/test-changes.md#two-races-in-the-outside-checks-test-of-evenness) for the node to be live.
