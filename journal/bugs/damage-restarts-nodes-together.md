# Damage that a read meets restarts the whole node

Status: open.

This bug is open.

**How it showed.** A read or a compaction that meets a bad block stops storage, and its node serves nothing until the salvage is done. If that happens on two nodes at once, the sound ranges that they share are down
meanwhile. Two scrubs that find damage within about a second of each other do the same.

**Cause.** [Pebble cannot be trusted](../decisions/damage.md) once a read has failed, so the salvage needs it closed.

**What was tried.** [`verify` and the scrub take turns](verify-restarts-nodes-together.md). To serve on was tried in the engine alone, and undone: a `Get` or `Scan` that met a bad block got its error, and storage went on. Sound replicas could then be read. But with writes to two sound ranges only, a compaction
met the same block after four flushes, and stopped storage all the same. That stop cannot be dropped: Pebble would retry the compaction until writes stall, and it [overlooks some failed reads](../decisions/failed-io.md), which has cost keys.
So under load the change only puts the restart off by a time that nobody chooses, and the damaged range fails meanwhile, where a restart lets another replica lead it.

A fix needs three more parts, none of which was built: compactions held back until the node's turn, a way to stop one replica of a running store, and turns that two nodes cannot take at once.

**Test.** `TestSoundReplicasServeOnAfterAReadHasMetDamage`, which is expected to fail.
