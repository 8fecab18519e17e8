# A Redis write passed a refused `MSET` whose reply had not left

**How it showed.** An independent tester paused two of a range's nodes, on a connection that was never quiet. `SET a` got `TRYAGAIN`. Within the next second came a slow `SET c`, and `MSET a 2 b 2`, which was refused for the sake of `a`.
Its reply waited behind the slow one. `SET b 3` came 0.3 s later, and applied, three times of three. The client had been told nothing about `b`, and would undo that write if it sent the `MSET` again.

**Cause.** It came with [the fix for refusals that kept each other alive](refusals-keep-each-other-alive.md). `b` got only the time that `a` had left, and that ran out whether or not the `MSET` had been answered.

**Fix.** That second does not end a key's doubt until the reply has left of the write that put the key in doubt. Later refusals of the key still give it no more time.

**Cost.** Such a key is refused until that reply has left. Under steady `MSET`s of 4 to a million keys, refusals ended within 1.1 s of the end of a pause, with and without the fix.

**Test.** `TestARefusalThatHasSpreadLastsUntilItsClientIsTold`. In the tester's case no write passes any more. That tester wrote the fix.

Another independent tester reran that case, and checked over two million pipelined commands under kills, pauses, splits and moves, with and without TLS. That found nothing. The test fails with the fix undone.
