# Packs of large reads were fetched although the node had no room for them

**Who found it.** CI. In `TestUnreadRedisGetsFailNoSmallCommand` a node of 128 MiB, which may take 160, reached 223. No release had it.

**How it showed.** 1,000 Redis connections pipeline `GET`s of 1 MiB, and never read. On a crowded machine the flooded node peaked at 114 to 128 MiB in ten runs, and that of 0.5.0 at 92 to 95 in seven.
The peak of 223 did not come again.

**Cause.** Two new things took a heap that may have about 52 MiB to where the collector never pauses. Whatever is allocated while a collection is held up then comes on top, [as before](starved-small-node-passes-its-memory.md).
That this made the 223 is inferred, and was not seen.
- [A pack](../decisions/one-order-for-a-connection.md) asked whether its connection had too much outstanding, but did not count its own replies. So each of 256 connections had up to 16 reads under way at once,
  and the node expected 1.2 GB where its budget is 16 MiB. Their values were copied before the port looked for room, and most were then dropped, and read again one by one. Nor does an eviction end a pack's reads, as it does a lone command.
- [Reading ahead under TLS](tls-close-goes-unseen.md) went up to 511 bytes past 32 KiB, which doubles a buffer. These held 8 MiB of a live heap of 45.

**Fix.** A pack takes a command only if the budget has room for the replies that it expects, or those are within 16 KiB. Reading ahead stops at exactly 32 KiB. The node then peaked at 100 to 108 MiB in four runs.

**Cost.** While the clients' budget is all promised, pipelined reads of over 16 KiB go one by one.

**Test.** `TestReadsArePackedOnlyWhileTheNodeHasRoomForTheirReplies` fails without it.
