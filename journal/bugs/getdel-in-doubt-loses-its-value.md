# A `GETDEL` that ends as `UNKNOWN` may have removed a value that nobody got

Status: closed, as a stated limit.

No safe fix is possible within the time that a Redis command has: the proof is at the end. The same holds for `GETSET`, and `SET` with `GET`.

**How it shows.** A tester of [the fix for long values](old-value-finds-no-room.md) paused the leader while 100 connections took values of 1 MiB. [2 of 2,000](getdel-tries-crowd-each-other.md) were gone after `UNKNOWN`.
Short values go the same way if the election is held up. Such a command applies at most once, and its reply is true.

**Cause.** The entry is in a majority's logs, or may yet get there, and the node cannot learn its fate within 2.5 s. It must answer then, and the range applies the entry afterwards.

**Why no fix is safe.** The node cannot tell a delete that has committed from one that never will.

| It could | But |
|---|---|
| Return the value, which it has if that is long | If the delete never commits, a second client takes the same value |
| Put the value back later | Others have seen the key missing, and may have acted on that, as by `SET NX`. The node may also die first |
| Have the range skip an entry that is late | The old leader may have applied it in time, and shown that to readers, before it was paused |
| Delete only in a second step | Long values do so. The last step is in the same doubt |
| Wait for the outcome | A command is promised an answer in 2.5 s, and common clients give up or resend after 3 |

**What to do.** `GET` the value, and remove it with `DELIFEQ` once it is safe. That can be repeated.

**Test.** `TestAGetDelWhoseLeaderIsPausedLosesNoValue`, which is expected to fail. It pauses a second node in place of the overload.

**Closed in 0.3.0, as a stated assumption.** Redis loses the value with a lost reply too. The test is now `TestAGetDelWhoseLeaderIsPausedLosesNoValueUnannounced`: every value is returned, or left, or its command ends as `UNKNOWN`.

**Opened again in 0.4.0, and waiting was tried.** The connection is alive, and the range keeps the value for a retry, so a review held the loss to be avoidable.
We had such a command wait for up to 30 s while its client stayed, as [one kind of `EXEC` then did](phpredis-hides-an-unknown-exec.md).
Both followers were paused for half a second longer than go-redis's default timeout.

| The node | In three runs of three, the value was gone, and go-redis returned |
|---|---|
| Answers at 2.5 s | `UNKNOWN` |
| Waits | `TRYAGAIN`, which says that nothing applied. It had timed out, and sent the command again |

So waiting turns a loss that is announced into a wrong answer, and was not kept. A node cannot know its client's timeout. A client could tell it, but that is a new command.
`TestAGetDelThatOutlastsAnOutageReturnsItsValue` was expected to fail.

**Reading first was tried.** Every value took the two steps of a long one, so that no delete is sent to a range that has not just committed. The two other nodes were paused for 3.5 s under 32 connections, three times for each load.

| Values lost | Back to back | Ten commands a second each |
|---|---|---|
| One step | 32, 0 and 8 | 1, 0 and 1 |
| Two steps | 14, 1 and 0 | 0, 3 and 0 |

It doubles the commits and still loses values, so it was not kept.

**No design can lose none.** Two parties decide, each within a bounded time, whatever it hears. The client's node returns the value or an error before its client gives up. The range's majority serves the key again within 5 s, as present or gone.
They must agree: "error, gone" is this bug, and "value, present" gives one value to two clients.
Take a run without faults, which ends as "value, gone", and cut the link just before the last message between them arrives. Its sender sees no difference, and decides as before. So the receiver must too.
Repeat that until no message is left. The range has now removed a key of whose `GETDEL` it never heard.

A design can only choose the fault that loses it. An entry could lock the key and leave the last word to the client's node, with "gone" presumed after some seconds. Then only a node that is cut off from a working majority, or stalls, would lose values.
That needs a new format and a second commit for each such command, and was not built.

**The proof was checked, and holds** where a message is lost or late. One loss lay outside it, and is fixed: [a paused node dropped answers that it had](paused-node-drops-an-answer.md).
We also weighed giving the value to the connection's next `GETDEL` of the key. That would be a stale read, since others may have seen the key missing before it was sent.

**Closed in 0.5.0.** [An independent attempt to break the argument](../measurements/proofs-of-limits.md) failed too. A study of 0.4.0 tried the other replies on a stand-in server that learned the outcome after 8 s.
After a wait, go-redis 9.24 and redis-rb returned nil with no error, as did redis-py 7.4 if it had a timeout. After a close, all those did, and ioredis 6.2. At `UNKNOWN` each raised it, but for redis-rb 5.4, which had given up after its default of 1 s.
The second test is now `TestAGetDelThatOutlastsAnOutageLosesNoValueUnannounced`.
