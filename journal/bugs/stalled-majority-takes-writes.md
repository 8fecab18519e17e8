# With two stalled disks, writes ended as unknown in place of being refused

**How it showed.** An independent check froze the file systems of two nodes. Twelve seconds later, 9 of 30 writes to the ranges on both still hung until their deadlines, and ended as unknown.

**Cause.** A node with a stalled disk goes on supporting its leader, on purpose. So the leader kept its lease, and put each write into a log that it knew could not commit.

**Fix.** While some disk has stalled, a leader refuses writes, unproposed, unless the live voters with working disks are a majority. Reads go on, and it stays the leader.
Such a leader counts as stuck, so that it still makes way if some voter is out of its reach: it would otherwise wait for a stuck entry that never comes.

**Cost.** A disk counts as stalled after half a second. Writes that waited out a shared stall in the log are now refused and tried again, and fail as not applied if it outlasts the caller's retries.
A majority whose reads or storage engine are stuck refuses writes too. An idle range with one stalled disk and one dead node stops serving reads, as a busy one did already.

**Test.** The script `stalled_majority_refuses`, `TestTwoStalledDisksAreRefusedAndNamedWithoutAPlanner`, and `disk-stall-two` and `no-majority` in `tools/check`.
