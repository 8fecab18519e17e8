# Transactions that write, and return megabytes, end as `UNKNOWN` in a crowd

Status: open.

**Who found it.** `TestCostlyRequests`, which only logs such replies.

**How it shows.** Thirty-four connections each send a `MULTI` with ten `GETEX`s of one value of 1 MB, to nodes of 256 MiB. From 4 to 15 end as `UNKNOWN`, with no fault.
Of 308 with a `SET` and 30 `GET`s, from 100 connections, 67 did. No node passed its memory.

**Cause.** Nothing set room aside for a Commit's answer. If the leader's port has none once the transaction has committed, it drops the answer, and the session has kept only 64 KiB for a retry. The Redis port drops it in the same way.

**The options.** [Slices](slices-of-a-value-stall-other-ranges.md) no longer make such answers.
`quota.Promises` does this for `GETDEL`, by a guess that begins at 1 MiB for each connection. With that guess for each step, one `MULTI` of twenty short `GET`s that waits for a lost range would take all of a small node's promises.
The home knows the true length once it has weighed the transaction. It would have to tell both ports before it locks anything, which needs a new answer in the protocol.

**What is mended.** That answer is `wire.NeedsRoom`. The Redis port promises the length and sends the Commit again, and the leader's port promises it too. Both only promise: on one node, bytes that the first held would keep out the second.
The length travels in a field of its own, since `Options.Room` would also have taken room in sessions and skewed the guesses for `GETDEL`. Any other transaction's answer may now use the reserve.
In one run, none of three times 34 such `MULTI`s ended as `UNKNOWN`. From 9 to 15 were served, and the others refused.

**Cost.** An `EXEC` that writes, is weighed and returns over 64 KiB takes one more attempt.

**What is left.** Scripts, the Go client's transactions and those with up to four values have only the reserve.
Of 100 transactions from the Go client, each with a put and 30 gets of 1 MB, 46 ended as unknown. A script's reply has at most 1 MiB, so scripts take more: 300 at once lost no reply, but 300 pipelines of ten, over 30 ranges, lost 678 of 9,000 in three rounds.

**Test.** `TestTransactionsWithLongRepliesAreServedOrRefused`, for what is mended.
`TestScriptsWithLongRepliesAreServedOrRefused` and `TestGoTransactionsWithLongRepliesAreServedOrRefused` are expected to fail, with `-heavy-bugs`. They count only replies that were dropped, and not those that came too late.

**An independent test** found two faults in that mend.
`EXEC`s that waited for a lost range used up the Redis port's promises, so `GETDEL`s of sound ranges were refused. A home now hears from all its ranges before it asks for room. In that test's case, run again, none was refused. `TestNoRoomIsAskedForWhileARangeIsLost` checks it.
And across a cut link, each `EXEC` that needs room took half a second, since the router left the follower that relayed the refusal. [That is mended](exec-is-slow-across-a-cut-link.md).

**Scripts are mended in 0.6.0,** since [their port takes a long reply before they commit](long-reply-is-lost-with-its-leader.md). Their test passes, and is now part of the gate.
