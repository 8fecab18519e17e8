# An idle Redis connection kept its last command in memory

**How it showed.** Large `MSET`s, each on a connection of its own that stayed open, took a node of 128 MiB to 247 MiB. 82 MB of its live heap were the parser's arguments. Release 0.2.0 stayed at 102.

**Cause.** The parser let go of a command's arguments when it began the next, and the reader had come to wait for input before that. The quota had long been given the bytes back.
The first guess was the many copies that a transaction makes, which are real, and [smaller](../measurements/atomicity.md#memory).

**Fix.** It lets go as the command is submitted. The same runs reach 141 to 154 MiB.

**Test.** `TestAnIdleConnectionDoesNotKeepItsLastCommand`.
