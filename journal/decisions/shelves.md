# Shelves: users' data without compaction

**The problem.** With ranges of 256 MB and data of twenty times memory, Pebble costs 24.5 µs for a replica's write and 13 s of CPU for a moved GB, and stops all writes during a bulk load.
A study of 0.4.0 tried another layout, which cost 10 µs and 3.2 s, but could neither restart nor outlast a fault. `internal/disk/shelf` is that layout with both. Nothing uses it yet.
