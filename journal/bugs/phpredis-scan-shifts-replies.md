# After an error of `SCAN`, phpredis returned the values of other keys

**How it showed.** An independent tester restarted a node during the usual loop of phpredis 5.3.7 over `scan`. That returned `false`, as it does at the end, after 10 of 100 keys.
The next command threw a protocol error, and 99 of the next 100 `GET`s returned the value of the key before. `TRYAGAIN` did the same as `ERR invalid cursor`.

**Cause.** The library reads the `-` of an error of `SCAN`, and leaves the rest of the line as the reply to the next command. Redis hardly ever fails a `SCAN`. Its other commands, `KEYS` and `MGET` included, read the whole error.

**Fix.** Only a new connection puts the library right. So the node sends the error as always, and ends the connection with it, if phpredis could have sent the `SCAN`: as an array, in capitals, with any options in the order
`COUNT`, `MATCH`, `TYPE`, in RESP2, with no other command outstanding, from a client that has named no library. A `SCAN` that is refused unread, for lack of memory, counts whatever its options.
The node takes and drops what the client still writes, until that hangs up or the limit on idleness has passed. phpredis uses up the error on its next command, which throws and is not applied, and then connects again.

A first fix did that only for `COUNT` before `MATCH`, since the other forms are also those of redis-py 4. Its pool looks whether a connection has ended before it uses it again, but the end came a moment after the error,
and 256 of 2,000 next commands failed. Now the socket is corked, so that both arrive in one packet, and none of 2,000 did. The node also goes on reading while the `SCAN` runs, so a client that sends more meanwhile is spared.

With phpredis and each of its four forms, 0 of 400 `GET`s after a failed `scan` were wrong. Before, 380 were for three of the forms. After a restart and after a pause of the majority, 0 of 100 were, against 99.

**What else was tried or weighed.**
- An error in the place of the keys, behind the cursor. phpredis reads that whole. But redis-py returns it as the page, and `scan_iter` ends in a `TypeError`; `redis-cli --scan` aborts.
- A cursor that is never lost. 53 bits cannot hold a key, and to go on from an earlier one breaks "exactly once". `TRYAGAIN` would remain, and an empty page in its place would hide a range that is down.

**Cost.** Another client that sends `SCAN` in the same way loses its connection after an error. Unless it looks first, its next command then fails, and is not applied. So it was for redis-py with `single_connection_client`,
and for redis-cli with commands on its input. A pool can still lose the race behind a proxy, or if the node does not run on Linux.
If phpredis's next call is a pipeline of several commands, it can wait for its whole read timeout (60 s by default) before it throws.

**What stays with the library.** It reports any error of `SCAN` only by returning `false`, and if the first call fails the iterator is 0. A scan is whole only if a call has returned an array and left the iterator 0.
Two errors keep the connection: `NOAUTH` before any login, as in Redis, and the refusal of all commands after `MULTI` or a `SELECT` of another database, since a new connection would carry them out. That one [ends when the refusals do](phpredis-shifts-after-select.md).

**Test.** `TestPhpredisGetsNoShiftedReplyAfterAScanThatOthersSendToo`, `TestTheEndOfTheConnectionComesWithTheErrorOfAScan`, and the others in `phpredis_test.go`.

**Independent test,** of the first fix only. With a pattern and a count, restarts and pauses gave no wrong value, and with `pconnect` the connection also recovered.
node-redis, and ioredis with its default options, kept their connections. ioredis in RESP2 without its name is spared, since it sends `scan` in lower case.

An independent tester of the second fix found phpredis put right, also with `pconnect`, except [after `SELECT 1` or `MULTI`](phpredis-shifts-after-select.md). The tests fail without the cork, and without the short forms.

**In 0.3.0** a reply on which phpredis throws replaced the end of the connection, so a failed scan no longer passes for a finished one: see [one final error](../decisions/one-final-error.md).
