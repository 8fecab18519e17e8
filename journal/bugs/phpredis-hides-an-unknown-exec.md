# phpredis took an unknown `EXEC` for a failed `WATCH`

**How it showed.** An independent test of libraries ran the usual loop of `WATCH`, `GET`, `MULTI`, `SET` and `EXEC` in phpredis 5.3.7, while the range lost its majority four times for 2.8 s.
Within `pipeline()`, 27 and 31 payments applied twice, with no exception. Without it, `exec()` hung for a minute.

**Cause.** Version 5 does not look at the type of `EXEC`'s reply, and reads an error as an array of nothing, or waits for its items. Later versions return `false`, as for a failed `WATCH`.

**Why our checks missed it.** `tools/clients` has no faults, and Redis hardly ever answers `EXEC` with an error once all commands are queued.

**Options.** Nothing tells phpredis from other clients that do not greet, such as redigo and redis-py 4. By their sources or protocols:

| Reply | Fails because |
|---|---|
| Close the connection | redis-py takes that for a failed `WATCH` too |
| An array of errors | phpredis throws, but to a program that looks only at redigo's error it is a success |
| Items without a type | phpredis is left out of step |

**Fix.** Take an `EXEC` behind a `WATCH`, in capitals, from a client that has not greeted. If it came along with the command before it, that one's `QUEUED` is held back, and becomes `UNKNOWN` too if the `EXEC` does.
phpredis throws that. `EXEC` itself gets the reply of 0.3.0, in the same time, and that is the error which redis-py raises.

**What failed, and was undone.** Two fixes also changed the reply to `EXEC`. The node waited up to 30 s for the outcome, sent null in place of `TRYAGAIN`,
and in place of `UNKNOWN` an array of errors with that word behind its length. Independent tests broke both with redis-py 4.3.4 and a `socket_timeout` of 5 s. It takes its own timeout for a failed `WATCH`.

| Who got those replies | Our wrong guess | What redis-py did |
|---|---|---|
| Every such `EXEC` | Its `WatchError` is only a cost | Applied 1 and 3 transactions twice |
| Those whose commands were read one at a time | It sends a transaction in one write | It splits the write around a command of over 6,000 bytes. Applied 4 and 14 twice, and raised `ValueError` at the array |

On 0.3.0 it applied none twice. How bytes arrive does not say which library sent them, so we tried no third guess.

**What was left** was [a failed `EXEC` outside `pipeline()`, or without `WATCH`](phpredis-waits-after-a-failed-exec.md). That entry also tells how this fix broke version 6, and how it was changed.

**Test.** `TestATransactionThatComesAtOnceKeepsItsConnection` and `TestPhpredisItselfThrowsAtAnUnknownExec`.
`TestAWatchedExecThatIsSentInStepGetsItsOrdinaryError`, and on real nodes `TestAWatchedExecThatIsSentInStepFailsInTime`, keep out what was undone.
The second began to fail every time once a reading of a range's clock always waited to be confirmed. Its `EXEC` was the node's first write to the range, so it was never sent,
and rightly got `TRYAGAIN` after 1.9 s, where 0.4.0 gave `UNKNOWN` after 2.5. The test had always allowed that, but without the colon. It now also has a later write, which still gets `UNKNOWN`.
In 2 of 52 runs the followers answered after their `SIGSTOP` had been sent, so it waits until they have stopped.
