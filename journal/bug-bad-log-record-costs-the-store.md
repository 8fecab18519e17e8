# A bad sector among the records of the Raft log costs the store at a start

This bug is open.

**How it showed.** A sector of a stopped node's log becomes unreadable, or more than one bit of its records or any of `MARK` changes. The next start retires the store. A larger cluster heals. One of a single node needs
`drover recover`. If the lost bytes held entries that a crash left unflushed, their ranges lack those and the later ones.

**Cause.** The log has one copy of each record. Nothing says which ranges had records in the lost bytes, so any of them may have lost a vote or an acknowledged entry.

**What was tried.** [One flipped bit is mended](bug-one-bit-of-the-log-costs-the-store.md), the [scrub](bug-log-scrub-reads-memory.md) finds the rest while the node runs, and a node heals its log before it stops. `recover`
[uses all the rest of such a log](bug-recover-drops-a-damaged-log.md), so it loses only what is no longer on the disk, and what depends on that. Keeping the store needs a second copy of the records, or parity, which is a new format and was not tried.

**Test.** `TestABadSectorInAStoppedLogDoesNotCostTheStore`, which is expected to fail.
