# Outside `pipeline()`, phpredis misread an unknown `EXEC`

Status: fixed.

**Who found it.** An independent test of libraries. 0.3.0 has it too.

**How it shows.** `multi()` to `exec()` ends as `UNKNOWN`. Version 5 waits for its read timeout, and then throws. 6.2.0 and 6.4.0 return `false`, as for a failed `WATCH`, so a loop can apply the transaction twice.
They take `TRYAGAIN` in the same way while an earlier write of the connection is undecided.

**Cause.** The library does not look for an error there, and nothing tells it from other clients that do not greet.

| Tried | What happened |
|---|---|
| A wait for the outcome, or a malformed array | [redis-py applied transactions twice](phpredis-hides-an-unknown-exec.md) |
| A padded error, and a close | [Likewise](read-passes-an-unknown-exec.md) |
| A padded error without the close, from a mock server | 5.3.7 and 6.4.0 throw and recover. 6.2.0 stays a reply behind |

A padded `QUEUED` cannot help, since each has been sent before `EXEC` comes.

**What is mended.** [A loop with `WATCH` now throws before it repeats anything](phpredis-repeats-an-unknown-exec.md). That entry also shows that no reply can have `exec()` itself throw, without harm to another library.

**Fix, in 0.5.0.** The padded error and the close had failed for one reason: only on the old connection did a read tell the outcome.
Now [any read after the write's deadline does](../decisions/reads-after-a-deadline.md), and [the error waits for that deadline](unknown-comes-before-the-deadline.md).
So `UNKNOWN` is sent as `TRYAGAIN` is, and the rule that spared it is deleted. In a study of 0.4.0 with that change, a loop threw in 5.3, 6.2 and 6.4 on real nodes. We ran 5.3.7 three times with both followers paused: it threw `UNKNOWN` at 2.5 s, where it had waited out its read timeout. By its source, 6.2 may throw only at its next command.

**Tests.** `TestPhpredisThrowsAtAnUnknownExecOutsideAPipeline`, and `TestAReadOnANewConnectionDoesNotPassAnUnknownWrite`, which replaces `TestAConnectionStaysOpenWhileItsWriteIsUndecided`.
