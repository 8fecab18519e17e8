# Pipelines of small commands ran every replica out of memory, again at each start

**How it showed.** One Redis connection sent `SETNX` and `GET` on eight keys of 256 bytes in turn. A node with `--memory 256MiB` that had to catch up on them peaked at 1,356 MiB.
One hand-made frame of 238 KB took all three nodes to 1,200 MiB. The commands were in the log by then, so a node that was killed for its size grew as large again when it started.

**Cause.** A chained session's record repeats all its kept results: up to 128 of 256 bytes. It was saved whenever the next write was another session's.
So where chains took turns, each command of 20 bytes added 33 KB to the engine's batch, and 512 KiB of log made a batch of 514 MiB.

**Fix.** Each changed session is saved once, as the batch ends. Once for each entry would not do, since entries can be short. No format changes, and a log that
holds such entries already is applied within the node's memory.

**Test.** `TestInterleavedChainsMakeASmallBatch`; on real processes `TestANodeCatchesUpOnInterleavedPipelinesWithinItsMemory`,
`TestInterleavedChainsStayWithinMemory` and `TestInterleavedChainsDoNotPoisonTheLog`.
