# A refused `SCAN` is a protocol error for `redis-cli` and redis-py 4

Status: closed, as a stated limit.

**Who found it.** An independent check of the promises. The manual's exact rules admitted it, but it was not listed as a bug.

**How it shows.** Without a majority, `redis-cli SCAN 0` says "Protocol error", and redis-py 4 raises `InvalidResponse`. They should get `TRYAGAIN`. No answer is wrong.

**Cause.** It is the price of [an earlier fix](phpredis-scan-shifts-replies.md). phpredis 5 takes any proper error for the end of its scan, and these clients send the very same bytes, without a greeting.

**No reply serves both.** A stand-in server answered `SCAN 0` for phpredis 5.3.7, 6.2.0 and 6.4.0, and redis-py 4.3.4.

| The error stands | phpredis | redis-py 4 |
|---|---|---|
| For the whole reply | `false`, as at the end of the scan. Version 5 is then out of step | Raises it |
| For the keys | `false` | Returns it as the page |
| For one key | Throws it | Returns it as a key |
| For one key, without its type, as now | Throws | A protocol error that quotes it |

Only a reply that begins with `-` is an ordinary error to the others. By its source, phpredis returns `false` at that first byte, and throws nothing for a line that it can read.
A scan that seems to have ended sends nothing more, so the error cannot be [put off to the next command](phpredis-repeats-an-unknown-exec.md) either.
An empty page with a cursor that libraries spell back differently could tell some apart, but `redis-cli SCAN 0` would get no error at all, and the true cursor would be lost.
So the choice is between this bug and a scan that silently lacks keys.

**Closed in 0.5.0.** [An independent attempt to break the argument](../measurements/proofs-of-limits.md) failed. `TestARefusedScanOfRedisCLIGivesItsReason` checks what is promised.
