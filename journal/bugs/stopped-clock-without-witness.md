# A write applied twice if its client's clock stood still, and no other node showed that

**How it showed.** An independent check paused a node with its clock for 78 s, just after its Redis port had sent 20 `INCR`, and lost their answers. The leader died shortly before it woke.
All 20 answered 2. A Go client could do the same if it reached none of the nodes that it had heard in the minute before.

**Cause.** [The first fix](stopped-clock-repeats-a-write.md) let a retry go ahead at its own age once it had waited in vain for a witness. And a Redis port took its own node for one.

**Fix.** No format changes.
- A retry for which no witness vouches claims an age of 20 years. A range that knows its session answers it as usual, and one that may have forgotten it says so.
- A node is no witness for its own Redis port. The heartbeats that it receives are, and it reads their clocks before it acts on them.
- So that the loss of a leader leaves a witness, a client in use hears a second node of the range at least every 20 s. ([It now hears them all.](stopped-clock-breaks-a-lease.md))
- A reading that another connection had overtaken no longer disqualifies its node.

**Cost.** A client that needs only one node keeps a connection to a second, and pings it every 20 s while it is in use. If both die together, or the first dies before the second has been heard, a write in flight
that had not applied, and is the first of its session, ends as unknown where it used to be retried.

A node that holds a write while its clock stops took [another fix](frozen-node-repeats-a-write.md). It is still [assumed](../../docs/guarantees.md#what-this-assumes) that a client's clock does not stop together with its witness's.

**Test.** `TestARetryWithoutAWitnessIsOfAnyAge`, `TestAClientKeepsAWitnessBesidesTheLeader`, `transport/witness_test.go`, and on real processes `TestAWriteThroughAFrozenNodeAppliesOnce`.

A tester of the fix read it for variants, undid a part of it to see a test fail, and ran its test on real processes twice on a busy machine. That found nothing.

A tester of the fix made the first writes of new clients, and of clients that had been idle for 75 s, as their leader died. None applied twice or was lost. The cost above was seen: one write of a new client that was given
only the leader's address ended as unknown after a second, and so did all 32 of idle clients whose followers were down as the write was sent. A witness counts only if it was heard before the write began, so `Warm` helps a new client.

Another independent tester saw two of the tests fail with their parts of the fix undone, and killed and paused real nodes under Redis appends. None applied twice. No clock was stopped.
