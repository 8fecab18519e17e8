# `PUBLISH` and `PUBSUB` count one node

Status: fixed.

**Who found it.** Independent tests of libraries with their default options, and of real Redis software.

**How it showed.** With three Socket.IO servers on three nodes, `fetchSockets` gave one socket of three with no error, and `serverSideEmitWithAck` heard from nobody. The adapter counts servers by `PUBSUB NUMSUB`.
`PUBLISH` answered 0 for a message that a subscriber of another node then got, and always 0 in a script.

**Cause.** Only a subscriber's own node knew of it.

**Options.** `PUBLISH` cannot be refused for its count, and libraries with typed replies fail on a nil. Only the last of these was built.

| Option | Against it |
|---|---|
| Ask every node for each message | A call to each node with subscribers for each batch, and every reply waits for the slowest |
| Keep subscriptions as keys beside the log | A script elsewhere would need the first range again, and a dead node's keys need leases and a collector |
| Push every change to all nodes | Each `SUBSCRIBE` costs a call to every node, though few of them publish |
| **A node that counts keeps a copy, and has a question open at each other** | Memory on those nodes, and `SUBSCRIBE` waits a round trip |

**Fix.** The program counts, from its own node's copy, so for plain `PUBLISH` only the log's leader has one. A subscriber hears nothing until all copies that keep up have its change, and it is delivered to before it is counted.
So a count includes every confirmed subscription, and "publish until the reply is 1" means that it was heard. A copy that is half a second late is not waited for again until it has caught up.

A node that falls silent counts as it last did for 15 s, as a dead client does in Redis. By then it has closed its subscribers, which used to take 45 s. One that refuses connections counts for nothing at once.
If it was silent before the copy began, `PUBSUB` is refused for those 15 s, and `PUBLISH` counts the others. A nil there would fail typed libraries whenever the log's leader lost its machine.

**Cost.** A `SUBSCRIBE` and an `UNSUBSCRIBE` together took 2.0, 3.1 and 3.6 ms while three nodes counted, against about 1.0 in 0.5.0. `PUBLISH` from 50 connections did 7,806, 6,186 and 6,691 a second, against 8,309, 8,183 and 4,878.
Those runs took turns on three cores of a crowded machine, so a loss of a tenth is likely and not shown.
The first count on a node waits for the copy, and 0.3 s for a silent node. A cut of over 15 s now closes subscribers even if nothing was published.

**Tests.** `TestCountsAreOfAllNodesAsSoonAsASubscriptionIsConfirmed`, `TestACensusFollowsAnyChanges` and their neighbours, and `TestPublishAndPubsubCountTheSubscribersOfAllNodes`.
