# After an error of `SCAN`, phpredis returns the values of other keys (open)

**How it showed.** An independent tester restarted a node during the usual loop of phpredis 5.3.7 over `scan`. That returned `false`, as it does at the end, after 10 of 100 keys.
The next command threw a protocol error, and 99 of the next 100 `GET`s returned the value of the key before. `TRYAGAIN` did the same as `ERR invalid cursor`.

**Cause.** The library reads the `-` of an error of `SCAN`, and leaves the rest of the line as the reply to the next command. Redis hardly ever fails a `SCAN`. Its other commands, `KEYS` and `MGET` included, read the whole error.

**Fix, in part.** Only a new connection puts the library right. So the node sends the error as always, and then ends the connection, if the `SCAN` was as phpredis sends it with a pattern and a count:
`COUNT` before `MATCH`, all three words in capitals, in RESP2, with nothing behind it, from a client that has named no library. The node takes and drops what the client still writes, until that hangs up or the limit on idleness has passed.
phpredis uses up the error on its next command, which fails and is not applied, and then connects again.

**What is left.** Without both options, its bytes are those of redis-py 4, redis-cli and clients written by hand. The node cannot see that a client has left part of a line unread,
so the reply to the next command must either be sent, which misleads phpredis, or not, which fails the others. Ending the connection for all those forms was tried. It stopped the wrong values in the tester's case,
but every such client then loses its connection. With redis-py 4.3.4, the command after a failed `SCAN` then failed 34 times in 500, against none before. It was not kept.
An empty page in place of `TRYAGAIN` would hide a range that is down, and there is no true page for a lost cursor.

The library also reports any error of `SCAN` only by returning `false`. The iterator then is not 0, as it is at the true end.

**Cost.** Another client that sends `SCAN` in the same way loses its connection after an error, and is not read while that `SCAN` runs.
If phpredis's next call is a pipeline of several commands, it can wait for its whole read timeout (60 s by default) before it throws.

**Test.** `TestPhpredisGetsNoShiftedReplyAfterAFailedScan` and `TestOtherClientsKeepTheirConnectionsAfterAFailedScan`. `TestPhpredisGetsNoShiftedReplyAfterAScanThatOthersSendToo` is expected to fail.

**Independent test.** With a pattern and a count, the first tester's restarts and pauses gave no wrong value, and with `pconnect` the connection also recovered. The test fails with the fix undone.
redis-py 4.3.4, node-redis, and ioredis with its default options kept their connections. Two clients that were given `COUNT` before `MATCH` lost theirs: redis-cli, and ioredis in RESP2 without its name.
The second is now spared, since it sends `scan` in lower case. No harmless fix for the other forms was found.

A second independent tester repeated the restarts and the pause with phpredis after that change, and no `GET` returned a wrong value. The new case of the test fails without it.
