# `split` can stay with a node that is cut off, and fail after a minute

**How it showed.** [Operating](../../docs/operating.md) says that commands go by the node in `--addr` that sees the most. An independent tester cut nodes off from the others, but not from the command,
and ran `drover split` with all addresses. The range had its majority throughout.

| First in `--addr` | Outcome |
|---|---|
| One node of three, cut off 8 s before | Split after 1.1 s |
| One node of three, cut off just before the command | An error after 61 s |
| Two nodes of five that reach only each other | An error after 62 s |
| One node of three that runs 0.1.0 | An error after 62 s |
| In each of those clusters, a node of the majority | Split within 0.2 s |

The error is true, and nothing is lost. But it says to run the command again, which with two nodes cut off, or one of 0.1.0, would go to the same node.

**Cause.** Other commands pick their node by asking for the status. `split` [does not](split-waits-for-the-planner.md), and leaves its node only if that refuses.
The node tries for a minute, by which time the command has stopped trying other addresses.

**Fix.** [In part](cut-off-node-lists-sound-ranges.md): a node refuses a split if its reports already fail, and it reaches no other. It looks only once, as the split begins.
For the rest, a command whose split has taken 2 s asks its node for the status. If that has no planner and another address shows more, the command begins again there.
To try the next address after any 2 s was not chosen: a bulk split takes longer than that on a sound node.

**Cost.** One status every 2 s during a long split with several addresses. A split that is begun again does not count the ranges that its first try made.

**Test.** `TestASplitPassesOverTwoNodesThatAreCutOffTogether`, which allows 5 s.
