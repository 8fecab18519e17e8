# `GETSET` could be refused because sessions took too much memory

**How it showed.** While a node's sessions took over 3/32 of its `--memory`, a `GETEX` got `TRYAGAIN`, for up to 10 s after the load had gone. So could a `GETSET`, `GETDEL` or `SET` with `GET` of a key that others keep writing.
So could a read behind a write of its key, and with it the writes behind that read. docs/guarantees.md says that a new write is never turned away for this.

**Cause.** It is how [abandoned sessions](abandoned-sessions-exhaust-memory.md) are kept from exhausting a node, which was worse. Such a write of 25 bytes can leave its session 256 to keep for 5 s.

**Fix, in part.** A write that destroys its value is no longer refused. The leader leaves it no room, so a short value goes the way of a long one: the write comes back with `TooLong` and the value,
and is made again on condition that the key still holds that. Its session keeps none of it. On nodes that were built to be always over the limit, 16 clients with keys of their own made 12,588 `GETSET`s in 4 s and none was refused; before, all were.
With nodes paused in turn, no value of 3,123 was lost or returned twice. The simulator never reaches the limit, so 400 seeds were run with that way forced, and passed.

**Cost.** Meanwhile such a write takes two entries of the log. On a busy key it is refused after nine, as 5,233 of 10,251 were with 16 clients on one key.

**Second fix.** New sessions are now [paced](new-sessions-pass-the-memory.md), and one that may keep a short value takes five turns. So the leader takes `GETEX`, reads in the log and writes of a busy key, and keeps their values.
The refusal and the first fix remain for when a node's sessions take 9/32 of its memory, which needs a flood that is not paced, as through a node of 0.1.0.
Beside floods of new sessions that kept values of 256 bytes, none of 201 pipelines of `SET`, `GETEX` and `GETSET` failed, and a node of 128 MiB took up to 90 MiB. Beside plain floods at such a leader, 26 of 56 had failed before. The cost is that of pacing: at most 2,000 such new sessions a second for each 128 MiB.

**What was left.** A write that destroys a value of over 256 bytes, if others write the key between its tries. Its session must keep that value, and it is refused while its leader's sessions take over 3/64 of its memory, or a follower's over 3/32.
Pacing those too, by their room, was tried in place of that refusal. With 30 connections that destroyed values of 256 KiB, the sessions of a node of 128 MiB took 39 MiB in place of 6, and the node 142 in place of 84.
Beside them 3 of 10 pipelines of short values failed and a `drover put` took up to 1 s, where none of 88 had failed and it took 0.1 s. A turn cannot be long enough for such a value, so it was not kept. To take the write and not keep its value would lose that value if the answer were lost, which is worse than a refusal.
The results could be kept on disk alone, where the sessions' records have them already. A retry would then have to read its answer from there. That has not been tried.

**Third fix.** A session's turns now cover a room of up to 4 KiB, which is a value of 2 KiB. Longer values have 3/64 of the memory to themselves, where any sessions had counted against that.
So a steady load of plain writes no longer shuts them out.

**What no design ends.** A value that must be recoverable for 5 s takes room for that long, in memory or on disk, and every snapshot of its range carries it. So a longer one still waits in the ledger, and is then refused as overload,
while such values fill their room or a node of the range is so full that it paces new sessions. docs/guarantees.md states that. Keeping them on disk would raise the limit, and was not built.

**Test.** `TestNoWriteOfALongValueIsRefusedBecauseSessionsTakeTooMuchMemory`, `TestWhatABudgetAllows`, `TestNoWriteIsRefusedBecauseSessionsTakeTooMuchMemory`,
`TestAFloodOfSessionsThatKeepValuesIsTakenAndStaysWithinMemory` and `TestAWriteThatDestroysAShortValueIsTakenWhileSessionsTakeTooMuchMemory`.

**Independent test** of the first fix. A flood of new sessions held three real nodes around the limit, while they were killed, stopped and paused, and the range was split. 16 connections sent 306,000 `GETSET`s, `GETDEL`s and `SET`s with `GET`, alone and in pipelines, of values up to 600 bytes.
No value was returned twice, or lost but by a write that ended as unknown, and only writes of busy keys were refused. The test fails without the fix. But the room of one byte that it first left [let sessions pass their limit](one-byte-opens-a-session.md), which is mended.

**Pacing has widened it,** since a leader now heeds its followers. An independent tester filled a follower of 128 MiB through a leader of 8 GiB, with stamps 120 s ahead. In the 12 s after that flood, eight connections sent `GETSET`s of 5,000 bytes to one key.
In two runs 11% and 7% got `TRYAGAIN`, and none did before pacing or without the flood. Pipelined `INCR`s of one key ran at under half their speed, and none was refused. That is the price of keeping the follower within its memory.
