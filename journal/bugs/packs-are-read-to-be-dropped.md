# A flood of unread Redis gets took a small node past its memory again

**Who found it.** CI. In `TestUnreadRedisGetsFailNoSmallCommand` a node of 128 MiB, which may take 160, reached 223. No release had it.

**How it showed.** 1,000 Redis connections pipeline `GET`s of 1 MiB, and never read. The flooded node's peak in MiB, on four cores of a machine that was in use:

| Program | Runs | Peak |
|---|---|---|
| 0.5.0 | 6 | 90 to 99 |
| `c0f38f00` | 8 | 119 to 188, and twice over 160 |
| With the first two fixes | 8 | 93 to 117 |
| With all three | 8 | 91 to 108 |

On cores that other work shared, ten runs of `c0f38f00` reached only 114 to 128. The gate saw less than it might have, since the test is that of [an open bug](flood-fails-a-logged-in-client.md), and a run with that symptom passes whatever its peak.

**Cause.** Three new things took a heap that may have about 50 MiB to where the collector never pauses. Whatever is allocated during a collection then comes on top, [as before](floods-take-uncounted-memory.md).
- [A pack](../decisions/one-order-for-a-connection.md) asked whether its connection had too much outstanding, but did not count its own replies. So each of 256 connections had up to 16 reads under way at once,
  and the node expected 1.2 GB where its budget is 16 MiB. Their values were copied before the port looked for room, and most were then dropped, and read again one by one. Nor does an eviction end a pack's reads, as it does a lone command.
- [Reading ahead under TLS](tls-close-goes-unseen.md) went up to 511 bytes past 32 KiB, which doubles a buffer. These held 8 MiB of a live heap of 45.
- An evicted connection was no longer let go. Its pipeline stays until its command has ended, and a second longer if that was late. It kept what had been read ahead, and through a closure the connection with its TLS.

**Fix.** A pack takes a command only if the budget has room for the replies that it expects, or those are within 16 KiB. Reading ahead stops at exactly 32 KiB. A pipeline drops both references when its connection ends.

**Cost.** While the clients' budget is all promised, pipelined reads of over 16 KiB go one by one.

**Test.** `TestReadsArePackedOnlyWhileTheNodeHasRoomForTheirReplies` and `TestAnEvictedConnectionKeepsNoBufferWhileItsCommandWaits` fail without it.
