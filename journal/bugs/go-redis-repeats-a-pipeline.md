# go-redis repeated a whole pipeline whose first command was refused

**How it showed.** An independent tester killed two of five nodes, and sent a `GET` of a range that was down and an `INCR` of one that was well, as one pipeline of go-redis 9.24.1 with its default options.
The counter rose by 4. Under load, 30 increments counted twice in pipelines that returned no error.

**Cause.** If a pipeline's first reply begins with `TRYAGAIN` and a space, go-redis sends all of it again, up to three times. Drover refuses each command by itself, so the others may have applied.

**Fix.** On a connection that has named go-redis in `CLIENT SETINFO`, or has named nothing and sent `hello` in lower case, the error is the bare word, if a write has been read behind the refused command or more is waiting to be read.
The word and its meaning are the same, and go-redis hands the error to its caller. Single commands, pipelines of reads that have been read whole, and all other libraries get what they got before.

**Cost.** go-redis no longer retries such a pipeline by itself, even if all of it was refused, and `redis.IsTryAgainError` is false for these errors, which give no reason. A program that tests for the word and a space takes them for other errors, as the project's own `chaos` did.
A nameless client of another library that sends `hello` in lower case gets them too. The node cannot know of a pipeline if its first command arrives alone, and is refused before any more comes: [that is a resend like others](library-resends-a-write.md).
It cannot know a go-redis from before version 9 either, but need not: against a server that refused a pipeline's first command, 6.15.9, 7.4.1 and 8.11.5, with retries on, each sent it once.

**Test.** `TestGoRedisDoesNotRepeatTheWritesBehindARefusal` and `TestOnlyARefusalThatGoRedisMustNotRetryIsUnusual`.

**Independent test.** The first fix put a tab behind the word. With two of five nodes killed, a program that cut the error at its first space saw `TRYAGAIN\tcontext`, and with `DisableIdentity` a counter still rose by 4.
Both are mended as above, and the tests fail with the tab. Four kinds of pipeline, under four sets of options, then counted once, as did 8,944 pipelines under the first tester's faults.
No reply can satisfy a test for the word and a space, since that is the very test by which go-redis resends.

A second independent tester ran go-redis with `DisableIdentity` while two of five nodes were killed, four times over. Of 12,323 pipelines, 64 had an error, and no increment counted twice. A test fails with either the bare word or the greeting undone.

**In 0.3.0** [one final error](../decisions/one-final-error.md) for all libraries replaced this fix, and the recognition of go-redis.
