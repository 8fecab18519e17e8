# After a refused `TxPipeline`, older go-redis returns the values of other keys

**How it showed.** An independent tester had eight goroutines share a client of go-redis 9.7.3 or 9.17.2, on a healthy cluster. Every tenth call was a `TxPipelined` of 20 KB, which fails.
Up to 2,657 of 176,510 pipelined `GET`s then returned another key's value. Version 9.24.1 is not affected, since it drops such a connection.

**Cause.** These versions read no further than the error of `MULTI`. Their pool keeps the connection unless more bytes have come with that error, and the node sent it before it had read the rest. The other errors then passed for the replies to later commands.

**Fix, in part.**
- If more has come behind a `MULTI`, its error leaves together with the next reply. The pool then always sees unread bytes, and drops the connection.
- A `Conn` of the library never looks. So the node ends the connection with the reply to `EXEC`, if go-redis sent `multi` in lower case with more behind it, and nothing behind the `EXEC`. Before that, 160 of 200 `GET`s on such a `Conn` were wrong.

**What is left.** A transaction of several commands may take the node more than one read of 16 KiB. If an old version's `Conn` sends its next command before the node has got to `EXEC`, that looks like a pipeline which goes on behind its transaction.
To end such a connection would have go-redis send that pipeline again, with any writes before its `multi`. To answer `MULTI` with `OK` would mend it all, but the documented reply is an error, and programs rely on that.

**Cost.** The error of `MULTI` waits for the end of the next command. A go-redis pipeline that is written by hand from `multi` to `exec` gets all its replies, and then loses its connection.

**Test.** `TestTheErrorOfMultiComesWithTheNextReply`, `TestGoRedisGetsNoShiftedReplyAfterATransaction` and `TestOtherTransactionsKeepTheirConnections`. `TestGoRedisGetsNoShiftedReplyAfterALongTransaction` is expected to fail.
In the tester's cases no `GET` is wrong any more, and none fails.

An independent tester reran the pools of 9.7.3 and 9.17.2, also with TLS, and saw no wrong or failed `GET`. Pipelines written by hand around a transaction repeated no write. An old `Conn` was not tried. The tests fail with their fixes undone.

**Ended in 0.3.0.** `MULTI` gets `OK` and its commands `QUEUED`, so the first error is the last reply: see [one final error](../decisions/one-final-error.md). `TestGoRedisGetsTheReasonForATransactionAndKeepsItsConnection` replaces the tests. It uses 9.24.1.
