# At a change of leader, redis-rb counted each `INCR` twice

**Who found it.** A study of 0.4.0. Every release had it.

**How it showed.** redis-rb 5.4 gives up after 1 s, closes, and sends the command again on a new connection. A change of leader takes longer than that.
At each of three kills and three pauses of a leader, all 20 clients counted twice, with no error: 120 of 120.

**Cause.** The node took the close for a half-close, and carried the first copy to the new leader too.

| Option | Why not |
|---|---|
| Drop all at a close | `nc` half-closes, and still waits. The two send the same segment |
| After the end of the input, end all commands once the first has waited 0.5 s (the study's trial: 120 became 0) | A reader that waits behind a transaction, or for a script's source, never sees that end. `nc` got `UNKNOWN` for any write of over 0.5 s, although its answer was on the way. And it misses the scripts below |
| Have the router ask before each retry, with no timer | A write behind an `MGET`, a `RANGE` or a `WATCH` is no retry: it is first sent, with new time, once that has succeeded |
| **Look at the socket once a reply is 0.5 s late. If it is closed, send nothing more, but hear what is in flight** | Chosen: `resp/lookout.go`, and `KeyQueue.Abandon`. A busy connection sets a timer twice a second, and a pipeline reads the clock once for each batch of replies |

**A wrong guess: that the port was the only one to carry a write on.** With only that fix, plain writes were right and all 60 scripts still counted twice.
A node that runs a script waited for its keys' range, and then committed. The home of a transaction waited for a participant likewise.
Neither can know whether the client is still there, and no message takes a request back. So each now *hands the command back* with an ordinary refusal once the range has answered, and the port decides whether to send it again.

Handing back every slow transaction starved those on a link with a lag of 1.1 s: `txn_recovers_from_a_late_vote` failed. So a retry is patient. The runner remembers it by its ID, and a home simply waits for all that begin within 2 s.
That script still failed in 5 draws of 12: a repeated `Prepare` of the attempt that was handed back locked its key again, and the retry met that lock. A Go client gains nothing by all this, so only the Redis port's transactions are now handed back: 0 of 12.
Through that port, a transaction whose other range takes over a second can still run out of time for this reason.

Clients that counted twice, of 60 for each kind, on a crowded machine. They rested for 0.2 s between commands. The leader was killed three times and paused three times.
Version 5 was not at hand, so they ran redis-rb 4.8 with a timeout of 1 s. That does not resend a `MULTI`, so for the first and last rows the program did the resending, as version 5 does.

| | `INCR` | Behind an `MGET` | A script | On two ranges | `MULTI` | On two ranges, whose second fails: above the first; below it |
|---|---|---|---|---|---|---|
| 0.4.0 | 60 | 60 | 60 | 60 | 60 | 60; 60 |
| The port alone | 2 | 0 | 60 | 60 | | |
| With the handing back | 2 | 1 | 3 | 0 | 1 | 2; 7 |

The study's own load, with that library, went from 120 of 120 to 18 of 360, and **not to 0.**

**What is left.** We timed 240 more such clients, of which four counted twice. One had sent its write 9 ms before the kill, so that it was probably in a log.
The other three gave up just as the new leader began: their second copies were answered within 30 ms. A write that is sent on while its client still waits cannot be taken back, and no node knows a client's timeout.
Redis has the same gap. The 7 in the table came in one round, and were not traced. The study saw 23 of 120 with callers that never rest.
A write is also carried on if the client's timeout is under 0.5 s, or a proxy keeps the connection open. The manual names the settings that end the resending.

**Cost.** A client that half-closes gets errors when a reply is over 0.5 s late and something has yet to be sent. A script or transaction that meets an outage takes one more round trip.

**Tests.** `TestNoWriteOfAClientThatHasGivenUpReachesTheNextLeader`, `TestAProgramThatHasWaitedForARangeRunsOnlyIfItIsSentAgain` and the script `txn_that_outwaits_an_outage_is_handed_back`.
