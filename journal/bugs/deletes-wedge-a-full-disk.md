# Deleting small values from a full disk wedges it for good

**How it showed.** A disk of 2 GiB was filled with keys of 200 bytes and values of 100, and every key was then deleted. After 1.8 of 5.1 million deletes 9 MiB were free, and nothing more was deleted or freed.

**Cause.** A delete takes room until it is compacted, and deletes were admitted however little of the reserve was left. Below a quarter of it storage writes no file, not even to free space. And nothing bounded a
compaction: a small flush of scattered deletes makes at most four tables, each above a large share of the store.

**Fix.**
- Once a replica that a delete would go to has used half of its reserve, the range takes 50 deletes a second, and refuses the rest as overload. It takes that many because nothing else can free a disk that another program has filled.
- On a full disk the keys are divided into cells of about an eighth of the reserve, and no new table crosses from one into the next. Compactions run one at a time, and Pebble is told of only the room that they may use.

**Cost.** Deletes on a full disk go only as fast as they are compacted, and may have to be retried. Each flush there writes more files, 256 at most. Tables that were written before the disk filled are not divided until they are compacted.

**Test.** `TestOnAFullDiskNoCompactionOutgrowsTheReserve`, the scripts `low_reserve_slows_deletes` and `low_reserve_takes_deletes`, and `TestDeletingSmallValuesFromAFullDiskFreesIt`.
