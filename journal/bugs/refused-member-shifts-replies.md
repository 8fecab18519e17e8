# phpredis 6 returned other keys' values after a transaction with a command that Drover lacks

**Who found it.** An independent test of [an earlier fix](error-in-place-of-queued-shifts-replies.md), which covered only refusals that pass.

**How it showed.** `pipeline()->multi()` had `HSET`, `KEYS` or a value of over 1 MiB. Versions 6.2 and 6.4 stop reading at the error, and throw nothing. 48 of the next 50 `GET`s returned another key's value, in 6 of 6 cases. 0.3.0 has it too.

**Cause.** The library's fault, which Redis brings out only with a malformed or forbidden command. Drover refuses more.

**Fix.** What Redis would queue gets `QUEUED`, and `EXEC` gets `EXECABORT` with the reason. That is so only if `MULTI` was an array in capitals, and the transaction did not come one command at a time.
Unlike [earlier guesses at the library](phpredis-hides-an-unknown-exec.md), a wrong one does no harm here: Redis gives the same replies if a permission or its memory runs out before `EXEC`, nothing applies, and the connection stays.
No `GET` is wrong now, with 5.3.7, 6.2.0 or 6.4.0.

The library's source showed two more of the kind. A missing command that found no memory got `TRYAGAIN` in place of `QUEUED`. And within `pipeline()` it reads only 253 bytes of the reply to `EXEC`, so that error is now cut to fit.

| Also weighed | Why not |
|---|---|
| `QUEUED` for every client | Outside `pipeline()` phpredis would lose the reason, and go-redis which command it concerns |
| `QUEUED` also for malformed and forbidden commands | Redis refuses those at once, and phpredis throws `NOPERM` only there |
| An array of errors for `EXEC`, whose reason phpredis would keep | To redigo that is a success |
| Padding | It [breaks other libraries](padded-queued-breaks-old-libraries.md) |

**Cost.** phpredis gives an empty array for such a transaction, as for any that Redis discards, and no reason. redis-py gets the reason at `EXEC`, without the command's number.

**Tests.** `TestPhpredis6GetsQueuedForWhatRedisWouldQueue`, and the others in `refused_member_test.go`. One compares the list of missing commands with a real Redis.
