# An independent attack on the proofs of limits

At `d3f6937f`, nine open bugs were said to have a proof that no design avoids them, and seven more to be true errors or stated bounds.
Someone who wrote neither the code nor the proofs looked in each for a hidden premise, for facts that tell its two histories apart, and for cases that the bug covers and the proof does not.
Two were tried on programs. The rest is reasoning from the entries and the manual, and every size but the first is a guess.

**Two proofs fall, and a third falls in part. One stands, but the bound that was drawn from it was false.**

## The nine
| Bug | Verdict | The bound |
|---|---|---|
| [phpredis within a pipeline](../bugs/phpredis-hides-an-exec-amid-a-pipeline.md) | **Falls** | None: see below |
| [`GETDEL` in doubt](../bugs/getdel-in-doubt-loses-its-value.md) | Stands | A `GETDEL`, `GETSET`, `SET ... GET`, script or `EXEC` that ends as `UNKNOWN`, or gets no reply, may have removed a value that nobody got |
| [A pipeline's tail](../bugs/woken-node-runs-a-pipelines-tail.md) | Stands, with a wider bound | A Redis command that got no reply may apply at any later time, even after its connection was closed |
| [A first deadline](../bugs/first-deadline-misses-an-outage.md) | Stands if the power goes before the third voter can store anything. For one that heard heartbeats for longer, it is a choice | If all of a range's machines reboot, and fewer than a majority both had its last write and have a right date, keys are late by up to the outage and ten minutes |
| [Clocks](../bugs/clocks-that-cannot-be-told-apart.md), the slow one | Stands | While one of three nodes is down and the other two clocks disagree, keys age by the slower, and may be late by up to 1% of that time. We first wrote 3%, but no clock is taken to gain over 1% |
| The same, the sudden gain | **Falls** | None: see below |
| [An original after its copy](../bugs/original-votes-after-its-copy-ran.md) | Stands, also if `trust` gave the copy a new ID: the other two never hear of it | Confirmed writes can be lost if a directory is started again after a traceless copy of it was trusted while a third replica was down. `status` warns once nodes that ran with each meet |
| [A dead split](../bugs/recover-follows-a-dead-split.md) | Stands, but for a part with a baseline over a copy that is no leftover, where a mismatch tells | In a span that `recover` lists, a log that 0.3.0 wrote can give a key a value that it never had |
| [A dropped split](../bugs/recover-stops-at-a-dropped-split.md) | Stands for a part that 0.3.0 first wrote to. **Falls** for the others | If the only copy of some keys is from before a split that the parent's log has dropped, and the part has no baseline, `recover` leaves out their later writes, and lists their span |
| [A bad block](../bugs/bad-block-without-bounds.md) | Stands for a table of 0.1.0. For long bounds it is a price, within what the manual states | A bad block also costs the replica next to it in a file of 0.1.0, or where keys share 123 bytes with a boundary. If that was the last copy, `recover` names the gap, and keys in it are lost |

**phpredis.** The proof demands a reply that leaves every library on its connection, "since only there does a read tell the outcome". From 0.5.0 on any read tells it, so that premise is gone.
[The padded `QUEUED`](../bugs/padded-queued-breaks-old-libraries.md) was undone only because three libraries raised an error of I/O, connected again, and read past the write. To bring it back takes the 26 lines of `3b4769a8`.
A stand-in server answered phpredis 5.3.7, which had a `GET` behind the `EXEC`. The plain reply gave `[[],"B"]`. The padded one threw `UNKNOWN`, and the next command was in step. No other library was run.

**The sudden gain.** That two histories look the same forces a wrong answer only if they need different answers. In the twin no clock is wrong, and the key may be a second late, so a late answer serves both.
A leader could count at 99% whatever time no majority has yet vouched for: about 100 lines. A margin on each deadline of 1%, and at most 0.5 s, takes about half as many, and covers round trips of up to 160 ms.

**The dropped split.** The proof is for logs of 0.3.0. Today's leader also logs no baseline if it loses the range first, its disk is nearly full, 64 ranges wait, or the range was born with many locks.
Followers could hold the view too, and the caps could wait: over 150 lines. The span is listed either way.

**The tail.** A study of 0.4.0 saw no closed connection overwrite a later write, in 72 pipelines, and proposed to promise that. We saw none in 15, with commands as long as an eighth of a segment. But that is a race which the reset wins.
With no pause at all, six `SET`s were held up on a link for 3 s. Their clients closed, read nothing through another node, and wrote a new value. When the link came back, **all six keys had the old one.**
A closed socket still sends what it holds, ahead of its end. So a read tells for good after the reply `UNKNOWN`, and not after a timeout or a lost connection.

## The seven
| Bug | Verdict | The bound |
|---|---|---|
| [A refusal ends as unknown](../bugs/refused-write-ends-unknown.md) | A true error. Only the silent node is proved | A write that did not apply can end as unknown if its node or client is too busy to answer, if its range's disks fill or it splits or merges meanwhile, or after 5 s in doubt while memory is short |
| [A null `EXEC`](../bugs/plain-exec-is-null-after-a-failed-watch.md) | Stands | After a failed `WATCH`, the connection's next `EXEC` is null and applies nothing, unless `UNWATCH` comes first |
| [A refused `SCAN`](../bugs/refused-scan-is-no-reply.md) | Stands | A failed `SCAN`, in capitals and from a client that has not greeted, is a protocol error that quotes the reason |
| [3 MiB on one key](../bugs/limit-on-one-key-counts-the-encoding.md) | A bound once the manual states it, which it did not. A gate would lift it | 3 MiB for one key, counting 36 bytes more for each operation and 20 for each condition |
| [A flood](../bugs/flood-from-a-shared-host.md) | Stands for new connections. **Not** for the unread gets or the kept connections: that test's flood has another credential than its victims | A flood can fail new connections from its own host, also with `--certs`, and from any host if it exceeds `net.core.somaxconn` |
| [Renames](../bugs/renames-by-strangers-add-up.md) | Stands, as lateness without a total | Each `RENAME` can add the time that it takes to a key's life, until a node that remembers the key renames it again |
| [A script on two busy keys](../bugs/script-on-two-busy-keys-fails.md) | A true error, and no proof: turns cured it, at 90% of the second key's rate | A script that changes a key which scripts on another node keep busy can fail, also as unknown, and so can those behind it on its first key |
