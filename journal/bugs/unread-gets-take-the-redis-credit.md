# A flood of large Redis gets had other clients' small commands refused

**How it showed.** The long form of `TestNoClientExhaustsANode` found it. 1,000 read-only Redis connections asked for values of 1 MiB, and never read. Another client's small commands at that node took 1 to 4 s, and some got `TRYAGAIN`.

**Cause.** All Redis clients of a node share its router's credit with the leader, and had one queue for it. A small `GET` in a range of large values is expected to be large too, so it waited behind the whole flood.

**Fix.** Each call names its party, which is its credential, or its host if there is none. While most of a long queue is one party's, the others' calls pass it in a queue of their own, which gets up to half of the credit (`admission/parties.go`).
In five seconds of that flood, on three cores, a kept connection got through 0 to 3 rounds of six commands before, in three runs. Now it gets through 16 to 30, in ten runs, and no command was refused.

**Cost.** In an overload, a party with most of the waiting calls may be left with half of the credit. Nothing changes for the Go client.
The slowest round still takes up to 2.7 s. Clients that share the flood's credential, and floods that are spread over several, [are not kept apart](clients-are-not-kept-apart.md).

**Test.** `TestAPartyThatFillsTheQueueGetsHalfOfTheCredit` and `TestCommandsNameTheirParty`. `TestUnreadRedisGetsFailNoSmallCommand` passed in nine of those ten runs. In the other the node closed a new connection,
as it does in [other floods from the valid clients' host](flood-from-a-shared-host.md), so the test is now marked with that bug.

A tester of the fix read it, and saw the first of those tests fail without it. That tester found nothing, but ran no flood of its own.

A tester of the fix had 800 connections of another host read a value of 1 MiB, five times with the fix and five without. Small writes got no wrong answer, and nearly three times as many were served, with no `TRYAGAIN`.
But in three runs of five, with the fix as without, eight [ended as `UNKNOWN`](overload-ends-redis-writes-unknown.md).
