# One bad bit in `roster.json` stops a node for good, or spreads to all nodes

**How it showed.** One bit was flipped in a stopped node's file. A version of 10 became 90: its peers took that list, and from then on ignored the planner's, so the cluster could not grow.
Other bits made the node exit at every start, saying that it was too old, or that it was forgotten and needed an empty directory.

**Cause.** The file was plain JSON, with no checksum.

**Fix.** Its first field is a checksum of the rest. A file that fails it counts as missing. The node reads [its copy](retired-store-without-a-roster.md), or is given another by its peers.
A node without the file used to make `recover` take every lower ID for forgotten, and so bar stores that were only down and had not been named. They must now answer or be named.

**Cost.** A new field, which 0.1.0 ignores. A file that 0.1.0 has written is taken on trust, once: the node rewrites it as it starts.

**Test.** `TestNoBadBitInASavedListGoesUnnoticed`, `TestNoFlippedBitChangesASavedList` and `TestASurvivorThatHasLostItsListGivesUpNoStoreUnasked`. On real processes, `TestABadBitInTheRosterDoesNotStopANode`,
`TestABadBitInOneRosterDoesNotSpread`, and their twins `TestAFlippedBit...`.
