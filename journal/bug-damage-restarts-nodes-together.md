# Damage that a read meets restarts the whole node

This bug is open.

**How it showed.** A read or a compaction that meets a bad block stops storage, and its node serves nothing until the salvage is done. If that happens on two nodes at once, the sound ranges that they share are down
meanwhile. Two scrubs that find damage within about a second of each other do the same.

**Cause.** [Pebble cannot be trusted](damage.md) once a read has failed, so the salvage needs it closed.

**What was tried.** [`verify` and the scrub take turns](bug-verify-restarts-nodes-together.md). Serving on beside a bad block was not tried.

**Test.** `TestSoundReplicasServeOnAfterAReadHasMetDamage`, which is expected to fail.
