# While the planner kept changing, a node's return did not end its countdown

Status: fixed.

**Who found it.** An independent test of the planner. 0.3.0 has it too.

**How it shows.** The planner was moved twice a second, with `dead-after` at 25 s. A node was down for 16 s, up for as long as 20 s, and then killed again. In five of six runs it was called dead after 5 to 8 s. Its replicas are rebuilt needlessly, and no data is lost.

**Causes.** We had guessed only the first, and mending that alone changed nothing.

1. A planner ended an inherited countdown only once its view was warm, which a short tenure seldom reaches.
2. The countdown of a node's missing voters ended after 6 s in which a planner found none. Each new planner began those 6 s again.
3. A short tenure saves once, and it saved what its last plan had concluded. The reports that cleared the node had come since. With only the first two mended, 4 draws of 12 still failed.

**Fix.** A node that reports is well as soon as those that have yet to report are too few to convict it. Planners save how long they have found no voter missing, and so share the 6 s. A planner judges the nodes just before it saves.

**Cost.** The saved countdown has one more field, which 0.3.0 ignores and drops. If planners change so fast that none finds a missing voter for 6 s, that voter's countdown begins again. That of a node which is down does not.
A return is still missed if no planner lasts until the node and most of its peers have reported.

**Test.** The script `changing_planners_see_a_return`. It and the 13 other scripts in which the planner keeps changing passed 16 draws of 16.
