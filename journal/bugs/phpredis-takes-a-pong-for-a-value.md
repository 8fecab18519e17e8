# After a `scan` in another database, phpredis took a `PONG` for a value or an `OK`

**How it showed.** An independent tester of [the fix for such a `scan`](phpredis-shifts-after-select.md) made random calls with phpredis on a healthy node, and went on after each failure.
After `select(1)`, `scan`, `ping` and `select(0)`, a `get` returned `+PONG`, or a `set` returned `true` and was not applied. 293 of 13,251 sequences had such an answer, and none of 3,313 without `ping` and `echo`.

**Cause.** The library was a reply behind, and the node knew it. But in another database it still carried out the commands that touch no key.

**Fix.** After such a `scan` it refuses those too, until the connection ends. `QUIT` still ends it, with an error.

**Cost.** A client that cannot be told from phpredis gets an error for `PING` and the like there.

**Test.** `TestPhpredisGetsOnlyErrorsAfterAScanInAnotherDatabase`. None of 7,170 random sequences now has a wrong answer. That tester wrote the fix.

**Independent test.** The test fails with the fix undone. An independent tester added 18 more kinds of call, and `pconnect`, and found no wrong answer in 9,621 sequences.
But the `OK` of a raw `QUIT` was still taken for a later reply, in 41 of 2,380, by a program that went on using the object. That tester made it an error too: see `TestPhpredisGetsNoOKForAQuitAfterAScan`.
Another found that this test fails with that undone, and reran the case, with `QUIT`: none of 1,719 sequences had a wrong answer.
