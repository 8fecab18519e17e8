# A node deleted the last good copy of a range, on an old view of its voters

**How it showed.** An independent tester moved a range to a node while another of its voters was away, and wrote a key. All nodes then stopped. One voter was lost, and the new one had a bad byte in its identity, and little room.
Six seconds after the start, while the range was down, that node deleted the store that it had set aside. `drover recover` then gave the key's old value, three times of three.

**Cause.** The planner had the range only from the voter that had been away, whose descriptor did not list the new one. Kept files were taken to be of no use to any range that did not list their node.

**Fix.** That holds only for a range that serves, by the word of the planner and of its leader's node. Any other range must be proved as if it listed the node, which a range that is down cannot be. This covers the originals of salvages too.

**Cost.** While any range is down, kept files stay, even if they never held its keys. A node that needs their room gets its copies only after that range is back, or has been recovered. Each attempt to release files asks every node what it serves.

**Test.** `TestKeptFilesStayWhileARangeThatMayBeInThemIsDown`, which read the old value before. The tester's script now reads the new one.

An independent tester tried it with a split while the voter was away, and with all other nodes on 0.1.0. The files stayed, and `recover` gave the new value. The test fails without the fix.
