# go-redis with `FullDuplex` sends a refused command again behind later ones of its key

**How it showed.** An independent tester paused two of three nodes, ten times, under go-redis 9.24.1's `AsyncAutoPipeline`. With `FullDuplex`, which is experimental and not its default, up to 1,682 of 27,035 `APPEND`s applied behind later ones, and none twice.
With the default options, or with `MaxRetries: -1`, none did.

**Cause.** In that mode the library streams commands on one connection. Each that gets `TRYAGAIN` and a space it sends again on another, while the stream goes on; its own documents warn of that.
The node gave [the bare word](go-redis-repeats-a-pipeline.md), which the library hands to its caller, only if it could see a write behind the refused command. In a stream that write has often not been sent yet.

**Fix, in part.** A connection of go-redis counts as a stream once new input has come while it awaited a reply, and that input was not the rest of a long pipeline. From then on all its refusals are the bare word, also those of reads.
An ordinary pipeline is sent in one piece and then waited for, so other uses of the library get what they got before, except on a slow link (see the end).

| The tester's case, one run each | Applied out of order | `TRYAGAIN`s that reached a plain go-redis client beside it, in about 1,370 `SET`s |
|---|---|---|
| Before | 277 | 4 |
| The bare word for streams (kept) | 0 | 9 |
| The bare word for every write of go-redis | 0 | 58 |

**What is left.** A command is still sent again if it is refused on a connection that has never been seen to stream: each earlier command, or batch, had its reply before the next came. A later command of its key can then pass it.
No reply can stop that alone. Such a connection has the same greeting as any other of the library, and sends the same bytes as a program that waits for each reply, for which the resend is right.

So the last row was tried. It was not kept, since it breaks the specified form `-TRYAGAIN ...` for every program that uses go-redis. They all lose the library's retries and the reason for a refusal, and `redis.IsTryAgainError` is false for all their writes.
`chaos`, for one, takes the bare word for a single command as an error that is not retryable. And a refused read would still be sent again, unless reads lost all that too.

**Cost.** A stream gets no retries from the library, and no reasons. Nor does anything else that later uses its connection.

**Test.** `TestGoRedisKeepsTheOrderOfAStream` and `TestAPipelineOfGoRedisIsNotTakenForAStream`. What is left has `TestGoRedisKeepsTheOrderOfAStreamThatHasNeverOverlapped`, which is expected to fail.

An independent tester repeated the case with commands of over 1 KiB, and 4 to 12 applied out of order in six streams of eight. After a read that long, any input was taken for the rest of a pipeline.
Input that follows a pause of 10 ms between two commands now counts as a stream too (`TestGoRedisIsSeenToStreamLongCommands`). Then one command was out of order, in a stream that sent every 2 ms.
So until its first such pause, a stream of long commands is still not seen: a long pipeline looks the same.

A second independent tester sent ordinary pipelines of up to 100 KB, and found a cost. If the network pauses for 10 ms exactly between two commands, while earlier ones are unanswered, the connection is taken for a stream.
Through a proxy that passed 14,480 bytes every 15 ms, that befell 10 of 12 connections whose commands fitted those bursts, and none of 12 others; without the proxy or without this change, none of 24.
Such a connection gets the bare word from then on, and so no retries from the library. The change is kept, since that refusal is true, and a write out of order is worse.

**Ended in 0.3.0** by [one final error](../decisions/one-final-error.md), which go-redis does not resend. The recognition of streams is deleted. `TestGoRedisSendsNoRefusedCommandOfAStreamAgain` replaces the tests.
