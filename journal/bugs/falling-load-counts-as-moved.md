# `status` took a change of load for requests that had moved

Status: fixed.

**Who found it.** `grow-figures` of `tools/check`, once for 0.3.0 and once since.

**How it showed.** A node had joined and had no voter yet. A few seconds after the load fell, `status` said that 5.1% of the requests had moved, and the second time 8.6%.

**Cause.** The figure compared what nodes lack of their shares with the most that they had lacked. Nodes report at different moments, so the first to report the fall lacked requests until the others had. That raised the most for good.

**Fix.** The planner adds up the requests that come and go with leaderships, at the nodes that are to get replicas. The figure compares what those lack with what they would lack without that. It is exactly 0 until one of them has been given a leadership.

**Cost.** Only the figure changes. No plan uses it.

**Test.** `TestRequestsThatFallNodeByNodeHaveNotMoved`, which got 7.7% before.
