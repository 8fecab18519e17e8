# A library that times out in a failover applies a write twice, or loses its `WATCH`

Status: open.

It is fixed where the resend reaches the same node. Behind a load balancer that takes it to another, it is not.

**Who found it.** An independent test of default settings, with redis-rb 5.4.1. [An earlier fix](closed-clients-write-is-carried-on.md) had ended most cases, with version 4 standing in.

**How it shows.** The client's node is sound. The leader of its keys stands still, or both followers do for 1.1 s. The library gives up after 1 s, connects again and resends, all in silence.
A write that had reached a log counts twice, a popped job is lost, and a transaction goes on without its `WATCH`.

**What was tried.** Each run has six faults, 90 clients that count or pop, and 30 that watch. The figures are the clients that went wrong, and the confirmed updates that were lost.

| Way | Leader paused | Followers paused | Verdict |
|---|---|---|---|
| None | 3; 24 | 6; 23 | |
| Bytes that keep the reader waiting | | | Against a scripted server: a blank line or an empty attribute is a protocol error, a push is taken for the reply, and urgent bytes do not wake the library. A reply's first byte already says whether it is an error |
| A quicker failover: support of 0.6 s, not 1.2 s | 0; 0 | 4; 20 | It cannot help where no leader changes, and every pause of 0.6 s would then cost elections |
| An answer by 0.9 s | 0; 0 | 0; 0 | Patient clients got errors for 60 writes of 60 in a silent failover, and none before. The library does not greet, so it cannot be singled out from `redis-cli`, or from itself with a longer timeout |
| Give the second copy the first one's reply | | | Not built. If it is a new command after all, its `OK` confirms a write that never happened |
| **Know the second copy, and do not carry it out** | 0; 0, three times | 0; 0, three times | Chosen: `resp/resend.go` |
| That, through a balancer that takes two nodes in turn | 1; 1, where it was 2; 23 | 3; 4 | **Open** |

**The fix.** A node remembers a digest of the first command of each batch that is late. If that client closes before its last reply, a new connection of its credential or host that begins alike is taken for the resend.
The guess can be wrong, so it leads only to answers that are true of any command that is not carried out. If the first copy may have applied, the second gets `UNKNOWN`, once that is past its deadline. If it was refused, the second is served.
A `WATCH` that was open makes the next `EXEC` null. No library is named, and a client that waits is not touched.

**Cost.** A resend whose first copy is in doubt now ends in an error, where most used to succeed by luck. For a second after a client has given up, another new connection of its host that begins with the very same command can get `UNKNOWN` for nothing.
Each batch hashes its first command.

**Why another node cannot tell.** Take two histories in which node A has applied an `INCR` and then stands still. In one its reply has left, and the client sends its next, equal `INCR` to node B. In the other it has not, and the client resends.
B gets the same bytes, and all logs are the same. Only A knows which it is, and it answers nobody. So B must apply twice in one history, or refuse sound writes whenever any node is silent. No fix is possible for that.

Where A is sound, and only the leader stands still, A could tell. But the resend arrives within a millisecond of the close. So nodes would have to announce every late batch to all others beforehand, just when the cluster is in trouble:
with 100 nodes and one announcement in 0.1 s, that is 99,000 messages a second. Or they ask all others at each new connection, which is each request for PHP. Neither was built.

**Tests.** `TestAWriteThatIsSentAgainAfterATimeoutDoesNotApplyTwice` and `TestATransactionThatGoesOnAfterATimeoutKeepsItsWatch` failed before. `TestAWriteThatIsSentAgainToAnotherNodeDoesNotApplyTwice` shows what is open.

## On a pooled connection
An independent test found that only a new connection, or a pipeline, was compared with the late batches. A resend on a connection that a pool had used before counted twice in 2 rounds of 3, on the same node, with bare sockets. That is fixed.

| Way | Result |
|---|---|
| Refuse every equal write for a second | Built first. It also refused a program that had read the key after its `UNKNOWN` and rightly wrote again, and every other caller of a shared counter |
| Spare a connection that has been refused once | Not built. A pool hands that very connection to the next resend |
| **Refuse one equal write for each first copy** | Chosen. With 3 resends among 20 other equal writes, 23 apply and 3 end as unknown |

The one that is refused may be another caller's. The first copy then stands for its write, so no more apply than programs have made, and a popped job that is lost shows as an `UNKNOWN`. Only the number that each of the two gets back can be the other's.
A pool hands on no `WATCH`, so none is inherited there.

**Cost.** A lone write looks whether any batch is late, which is one load. If equal ones are, it asks each of their sockets whether it has closed.

**Tests.** `TestAWriteThatIsSentAgainOnAPooledConnectionDoesNotApplyTwice` and `TestAPoolAppliesNoMoreWritesThanItsCallersHaveMade` failed before.

That independent test also showed that the threads of the script behind the table above shared one connection, so its counts are too low. Its own copy found [a resend that slipped through](resend-slips-through-a-pause.md).
