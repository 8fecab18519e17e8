# A copy of collections made Redis evict keys, and could hide that

**Who found it, and how it showed.** Two independent tests. A full cache with lists of 4 MB got 8 MB more `maxmemory`, as the manual says. The copy made it evict 305 to 865 keys, which were then in neither store.
A run that was refused for an unfit key said only that nothing was written, and the second exited with 0.

**Cause.** Redis counts waiting replies as memory. Strings were read within its room, but collections 16 at once and 200 elements a reply. Evictions were looked for only at a successful end.

**Fix.** No size of piece is safe by itself: a list's first elements say nothing of its last, and `COUNT` is only a hint. But Redis evicts only as it begins a command. So from such a source the copy has one command on a collection in flight,
and its reply has been read before the next begins. For the sake of other clients' commands, pieces also begin with one element, and grow fourfold up to what fits a quarter of the room.
A string that is too large for that is the last of its pipeline. Any eviction ends the copy, every other error names it too, and a source with under 512 KiB to spare is refused.

**What is left.** Another client's command can still meet a reply that is larger than the earlier ones foretold. The copy then fails, and says so.

**Cost.** From such a source, collections are read one after another.

**Tests.** `TestACopyOfCollectionsMakesRedisEvictNothing`. `TestACopyFailsIfRedisEvictsKeys` asked that the failed run copy the other keys. It now asks that of the next run, since going on could evict more.
