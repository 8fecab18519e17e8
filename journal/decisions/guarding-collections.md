# One check guards the pages and heads of collections

**Problem.** In 0.5.0 each port and client had to know the two reserved runs of bytes, and over 20 files tested for them. Independent tests found seven ways round in an hour:
see [the bug](../bugs/ordinary-calls-destroy-collections.md).

**Decision.** `nativeFrontend.guard` applies `wire.Request.Guard` to every request, and its answer passes `Screen`. The Redis port's requests come in there too.
Programs, the collector, restores, the copy from Redis and the port's own polls set `wire.Raw`, which takes a node's or an admin's certificate. Backups read below that check.
A program's commands pass the same `Step.CheckReserved` on the leader. The hiding of pages in `DeleteRange`, in `drover scan` and in three places of the Redis port is gone.

| Question | Options | Chosen, and why |
|---|---|---|
| Where | In the state machine; at the port of the node that leads or forwards | The port. In the state machine it would change what replicas apply, and so protect nothing before the finish. `Append` needs the stored value, and for that the port adds `IfString`, which 0.5.0 applies already |
| When `Raw` may be sent | From the new cluster version; to any node whose program knows it | By the peer's program, as tentative reads are. With the cluster's version, a node that heard late of the finish would read stubs for heads, and close its subscribers. The flag never enters a log or a forward |
| What a scan shows of a head | Nothing; an empty value; its first 17 bytes | Those bytes: the mark and the kind. A tool that copies keys would skip a collection or write an empty string in silence. With the stub its `Put` is refused. The Redis port and the command of 0.5.0 read the type from it unchanged |
| Older data with a mark | Refuse the finish and the restore; list the keys in the system range; escape all values; go by the content | The content. A refusal would leave a backup that no later release opens. A manifest does not say which version wrote it, and 0.5.0's Go client could write marks too, so no list can be exact. Escaping is a new format for every value |

So a page is a key of that shape whose number is below 2^56 and whose value is one whole page that is not empty. A head is whole too. Anything else with a mark is a *stray*: it is read, scanned, backed up and restored as any pair, and never collected.
What is a page byte for byte cannot be told from one, and the collector looks at only the first value of each tree.

**A wrong guess.** I meant to delete the Redis port's own refusal of reserved writes. But a chain of pipelined writes then took `Invalid` from a port as the refusal of one attempt, so the command would have been retried
until it ended as `TRYAGAIN`. The port therefore calls the same function before it sends, as it does for sizes. Those chains have gone since, but this also covers leaders of 0.5.0, and keeps one bad write from failing those that travel with it.

**Beside 0.5.0.** Its nodes cannot say `Raw`, so their requests pass. Its restore of a prefix connects as a client does, so until the finish `PutIfAbsent` and `Commit` of a 0.5.0 client pass too.
Scans that a node of 0.5.0 answers are screened by the asker (`transport/unguarded.go`).

**Cost.** A write pays two comparisons of 16 bytes, and a Commit one more pass over its steps, without allocating. `upgrade finish` reads all data once, after the version has risen, when no client can add a stray any more.
