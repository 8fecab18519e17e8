# `GETSET`s of one byte got past the limit on sessions' memory

**How it showed.** An independent tester of [the fix for refused `GETSET`s](full-sessions-refuse-getset.md) used each session of the native protocol for one such write, to a key that held one byte, and then for a logged read of 256 bytes.
On a node with `--memory 128MiB` the sessions took 42 MiB and the node 143, against 14 and 90 before that fix. That brought back part of [an older bug](abandoned-sessions-exhaust-memory.md). No release had it.

**Cause.** The leader left such a write room for one byte, which was the least there was. A session that keeps that byte takes 137 bytes in place of 80, and counts as one in use, so it may go on to keep any short value.

**Fix.** A room of one is now `wire.NoRoom`, for which every value is too long that is not empty. No client asks for that room. In the same case the sessions took 22 MiB, and the node 97.

**Cost.** Meanwhile a value of one byte takes two entries of the log, as longer ones do. Each write still leaves a new session its 80 bytes, as plain writes always have, so a flood of either can still [take a small node past its memory](new-sessions-pass-the-memory.md): up to 191 MiB here.

**Test.** `TestNoSessionBeginsToKeepValuesWhileSessionsTakeTooMuchMemory`.

**Independent test.** Another tester repeated the flood, and found that its sessions take no more than those of plain puts. Beside a flood that held a real node over the limit, `GETSET`s of empty and one-byte values each returned the value before, and none was refused.
No client's room can come to be one. The test fails without the fix. Several nodes, and faults, were not tried.
