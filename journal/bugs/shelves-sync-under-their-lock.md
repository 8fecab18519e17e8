# Off ext4, shelves waited for whole syncs under their lock

Status: fixed.

**How it showed.** An independent review read that Pebble's `SyncTo` only starts a write on ext2, 3 and 4, and is `fdatasync` elsewhere. For 200 MB it counted 80 syncs of trays on a tmpfs, and 9 on ext4.

**Cause.** The store calls it for each 256 KiB that a file grows, and for trays it holds the writing lock meanwhile.

**Fix.** Once `SyncTo` has said that it synced all, the store calls `sync_file_range` itself, without waiting. That takes no error from the file, so the checkpoint's sync still reports each. Bases gain too: each had a sync for each extent.

**Not chosen.** To skip the write-back would leave a memtable's worth to each checkpoint, with the Raft log's syncs queued behind it. A worker outside the lock could take an error that a checkpoint's sync then misses.

**Cost.** One whole sync after each start. XFS, btrfs and ZFS were not timed.

**Test.** `TestWritersDoNotWaitForWholeSyncs`: 33 syncs before, and one now.
