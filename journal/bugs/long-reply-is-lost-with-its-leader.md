# A pop of a long job was lost with its leader, although the worker's node was up

**Who found it.** An independent review of the known limits. The manual stated it, as a limit of 64 KiB.

**How it showed.** Eight workers popped jobs of 200 KB through a sound node, and the list's leader was killed six times. At least seven pops ended as `UNKNOWN ... the value was too long to be kept for another attempt`, and their jobs were gone.

**Cause.** A retry gets its reply from the range's session, which keeps 64 KiB. A longer one was only in the old leader's memory. [A lost reply has a proof](getdel-in-doubt-loses-its-value.md), but here the port could learn the outcome in time, and lacked only the bytes.

**Fix.** The port gets them first. A run that changes keys and has such a reply refuses its attempt, and puts the reply in the refusal. The port makes room, keeps it, and tries again with its hash, under the same ID.
Only then does the run commit, with that hash in the log. Any leader can give a retry the hash, and the port has the rest. It waits for the upgrade's finish.

| Option | Why not |
|---|---|
| Let sessions keep 1 MiB, as the last try of a `GETDEL` does | They have 16 MiB for long values on a node of 1 GiB, which is 80 such jobs. Beyond that we would lose or refuse. `LPOP` with a count passes 1 MiB |
| Have each replica cache the replies that it applies | It logs every long reply three times, has the same limit, and is only likely to work |
| Store the reply under a key with a time to live | It is written three times, and the collector, backups and sweeps would all have to know of it |
| Two steps exactly as for `GETDEL`: run again, and commit if the reply is the same | All who pop one list are offered the same job, and all but one lose. `SPOP` would hardly ever commit. It is kept for a receipt that comes late |
| **The run waits in its queue for the receipt** | Chosen. 12 workers took 12 offers |

A second write under a new ID would have needed no change in the router. But the first attempt may have applied already, with a short reply, and only its own ID can tell.

**Cost.** A round trip for each such command, during which its first key's queue waits, and 0.25 s of that queue if the port has died. Pops a second on three crowded cores, in three turns each:

| | Before | After |
|---|---|---|
| 200 KB, one worker | 173, 240, 217 | 301, 221, 221 |
| 200 KB, eight workers | 661, 612, 620 | 587, 496, 388 |
| 100 bytes, one worker | 933, 752, 830 | 968, 662, 881 |

**What is left.** An `EXEC` of plain commands, such as `GET` and `DEL` of a long string, is no program, and neither is the Go client's `Commit`. Those still end as unknown if their long answer is lost. So does a reply of over 256 bytes while sessions have no room.

**Tests.** `TestNoLongJobIsLostWithItsLeader` on real processes failed before. `TestALongReplyOutlastsItsLeader` loses the offer or the answer, and `TestEachLongReplyIsOfferedOnce` counts.
