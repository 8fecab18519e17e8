# Two floods took a small node past its memory

**How it showed.** CI found it, on a machine whose 32 cores were all taken. A node of 128 MiB, which may take 160, reached 171 MiB in `TestAbandonedSessionsStayWithinMemory`
and 191 MiB in `TestUnreadRedisGetsFailNoSmallCommand`.

**Cause.** Heap profiles of those tests, on fewer cores, showed three things that no budget counted. The copies among them also stay longer when the collector is short of CPU.
- *Records.* A layer's changes of records were one value of 4 MiB, of which Pebble made four copies to flush it. Their fold was one batch, which [the mirror](records-without-a-copy.md)
  had doubled, and Pebble keeps a large batch in Go's heap. Together these were 50 of 88 MiB.
- *Answers.* A connection's unsent answers were one buffer. It was copied each time that it grew by a quarter, at up to 23 MiB, and under TLS once more to be encrypted.
- *Evicted Redis connections* kept their buffers, their TLS state and two goroutines until their commands had ended, which can take seconds. A node with 320 places had about 1,200 read buffers.

**Fix.** Pages of the journal, and the batches of a fold, end at about 128 KiB. The last batch deletes the pages, so a crash within a fold loses nothing. No format changes.
An outbox begins a new buffer after 1 MiB, and encrypts, sends and frees them one by one. An evicted Redis connection is let go at once, and only its commands stay.

**Cost.** One more write to the socket for each MiB of a backlog. An evicted connection's commands that were not yet sent are dropped sooner; their replies could not have been delivered. Speed was not measured.

**Test.** `TestRecordsReachPebbleInPieces`, `TestABacklogIsNotCopiedAsItGrows` and `TestAnEvictedConnectionDoesNotWaitForItsCommands` fail without it. `TestACrashWithinAFoldLosesNoRecord` guards the fold.
[Many writers of large values](starved-small-node-passes-its-memory.md) take as much as before.

A tester of the fix found nothing. Of 1,510 simulated power cuts amid puts, deletes and drops of records, 503 fell within a fold, and a start, an archive and the mirror (where its stamp was right) always gave the right records.
A real node was killed 22 times, under floods of sessions and in turn with 0.1.0, and no count was wrong. Nor was one after 9,000 evictions of Redis pipelines.
