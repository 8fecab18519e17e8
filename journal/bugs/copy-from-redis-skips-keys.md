# A copy from a Redis that restarted lacked keys, and exited with 0

**How it showed.** An independent check killed Redis 7.0.15 while `drover restore --from redis://` was 40% through 100,000 keys, and started it again from its file. The command exited with 0, and the cluster had 76,038 keys.

**Cause.** A cursor of `SCAN` is a position in a hash table, and each process of Redis has its own hash seed. The library reconnected by itself, and the new process took the old one's cursor.

**Fix.** After each page, the source's `run_id` must be the one that it had at first. Otherwise the command fails, and names `--add`, which then gave all 100,000.

| The other way | Why not |
|---|---|
| Never reconnect | A cut connection to the same process is harmless, and a long copy should outlast it |
| Begin again unasked | A Redis without a file returns empty, and the copy would again seem whole |

**Cost.** A fourth round trip for each 1,000 keys.

**What is left.** A proxy that gives no `run_id`, or its own, hides a change of the server behind it. A source that is flushed meanwhile counts as written to: the copy ends with 0, and with the keys that it had read.

**Test.** `TestAWalkFailsIfItsSourceRestarts`.
