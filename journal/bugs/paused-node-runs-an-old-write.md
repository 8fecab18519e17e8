# A node that woke from a pause ran Redis writes whose clients had given up

**How it showed.** An independent check paused a node, sent it `SET late old` and hung up. Another node confirmed `SET late new`. When the first woke, 2 s later, the key became `old`.
Redis cannot do that, since nothing is confirmed while it is paused.

**Cause.** The kernel takes connections and input for a stopped process, and a command's 2.5 s began when the node read it.

**Fix.** `pauseWatch` finds that the process has stood still for 250 ms or more, and notes how many bytes had reached each connection. A reader asks it before each write, since it may wake first.
A write that begins within those bytes gets `TRYAGAIN` if the pause took half of its time, or if its client has closed. A connection that waited to be accepted is judged by its age, which the kernel knows.
Commands that had been read already get no new time from an answer that is heard after its own deadline.

| Also weighed | Why not |
|---|---|
| Drop the input of any closed connection | A close looks like a half-close, after which `nc` still waits for its replies |
| Count the 2.5 s from the kernel's time of arrival | A deep pipeline waits in the socket by design. And the kernel gives the time of the latest segment, which hides an old command in front of a new one |
| Only look for a close | Many clients time out and keep their connection |
| Refuse everything after any pause | A node that is throttled for 300 ms would refuse clients that are still waiting |

**Cost.** Clients that sit out a pause of 1.25 s or more get `TRYAGAIN` for the writes that waited: see [one final error](../decisions/one-final-error.md). The process wakes 20 times a second.

**What is left.** A shorter pause, a pause between the look and the send, and a machine that is frozen with its clock.

**A long pipeline got through** that first fix. The paused node's kernel takes only some of it, and the rest arrives after the pause. An independent check sent a value of 400 KB and then a `SET`, and that `SET` applied after
each of six pauses of 2 s or more, closed or not. So after a pause of 1.25 s the refusal lasts until the reader finds the socket empty at the end of a command. An empty socket alone would not do, since it is also empty for a round trip
while the window reopens. Closing the connection would be exact, but libraries resend after that. The cost is that a bulk load which never lets the node catch up is refused to its end.
Input that happens to be cut between two commands still passes, and so does the rest of a closed client's pipeline after a shorter pause, since its close waits behind its data.

**The native port** did not show this. A request carries its deadline, and a leader that was replaced commits nothing: a put that was cancelled at a paused leader undid a later one in none of three runs.
By reading, one case is left. A client that cannot reach the leader sends its write through a follower, which is paused, and cancels it before its deadline. The follower can still forward it when it wakes. The call has ended as `ErrUnknown`, so that is true.

**Test.** `TestANodeThatWakesRunsNoRedisWriteWhoseClientHasGivenUp` on real processes, `resp/pause_test.go`, and `TestAnAnswerThatIsHeardTooLateGivesTheCommandsBehindItNoMoreTime`.
