# A Redis command that is long on its way passes a failed write of its key (open)

**How it showed.** A client sends `SET a 1`, which gets `TRYAGAIN`. Without reading that, it sends `SET a 2` two seconds later, which gets `OK`. If it now repeats the first, the two are reversed.
Each reply is true, and no command that applies is out of order.

**Cause.** The node receives the same bytes at the same times from a client that has read the refusal, and has decided to go on. The Redis protocol has nothing by which a client
acknowledges a reply, and TCP's acknowledgement says only that its kernel has it.

**What was tried.** [The key is refused](bug-writes-pass-a-refused-one.md) for as long as the input may be one pipeline. To go further, the node must treat both clients alike:
- It could refuse the key on that connection for good. A pooled connection would then never serve the key again, and `TRYAGAIN` would be false advice.
- It could close the connection. Every command on its way would then have an unknown outcome, and go-redis and ioredis would send them again on a new one, where they pass the refused write all the same.

So no fix is possible that is not worse.

**Test.** `TestAWriteThatIsLongOnItsWayDoesNotPassOneThatWasRefused`, which is expected to fail.
