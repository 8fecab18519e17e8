# A Redis command that is long on its way passes a failed write of its key

**How it showed.** A client sends `SET a 1`, which gets `TRYAGAIN`. Without reading that, it sends `SET a 2` two seconds later, which gets `OK`. If it now repeats the first, the two are reversed.
Each reply is true, and no command that applies is out of order.

**Cause.** The node receives the same bytes at the same times from a client that has read the refusal, and has decided to go on. The Redis protocol has nothing by which a client
acknowledges a reply, and TCP's acknowledgement says only that its kernel has it.

**What was tried.** [The key is refused](writes-pass-a-refused-one.md) for as long as the input may be one pipeline. To go further, the node must treat both clients alike. Two ways were built, for connections that pipeline,
and run on three nodes of which two were paused for 14 s. go-redis 9.24 with its pool, rueidis 1.0 and ioredis 6.2 had their default options. Each wrote new values to keys of its own, from eight callers that went on after an error.
In both, the key is free again once the client repeats the failed write, and reads pass.

| Any other write of the key | The case above, with ioredis | Errors in 10 s, from 4 s after the nodes were back | One `INCR` in a later pipeline of go-redis |
|---|---|---|---|
| Applies, as now | Passes | None of about 1,500, for each library | Adds 1 |
| Is refused | Refused | **All:** 512 for go-redis, 1,568 for rueidis, 1,554 for ioredis | Adds 1 |
| Is refused, and the connection is closed | Refused, but **the next write of the key passes,** since ioredis sends it again on a new connection | None | **Adds 2,** since go-redis sends the whole pipeline again |

The first loses a key for as long as the connection lives, unless the client repeats a write that it no longer wants. The second does not mend the order, and applies writes twice. Neither was kept.

**Test.** `TestAWriteThatIsLongOnItsWayDoesNotPassOneThatWasRefused`, which is expected to fail.

**Closed in 0.3.0, as behaviour.** Redis 7.0.15 also answers `-NOREPLICAS` and then `+OK` to two `SET`s of one key. The promise now ends at what the node can see: see [one final error](../decisions/one-final-error.md). `TestAKeyIsBarredToWhatHadArrivedWhenItsErrorWasSent` replaces the test.
