# Run beside one release, and refuse every other build

## The problem
Two things were wrong at once.

- **Two builds had one version and different formats.** `127170b` and `292dc0cd` both called themselves 0.2.0, with 450 commits between them. An independent check rolled a cluster from one to the other: 15 to 50% of
  Redis writes failed, links were dropped 39,170 times in three minutes, a node could not go back, and 15 of 85 ranges differed afterwards. Formats had been gated on a version that the cluster had already reached.
- **Running beside 0.1.0 kept a second write path.** A write without a stamp was known by its age, and ages needed witnesses of clocks in the client, dates of entries in the replica, and two more patches in
  forwarding. Ten known issues named 0.1.0, and none of them could be mended in a program that was released.

## The decision
A build runs beside the latest release, with that release's upgrade finished, and beside builds of its own version whose formats have the same **revision.** It opens the data of all. `Version.Meet` is the one
judge. It is asked in every handshake between nodes, at a join, at `init`, and before a store opens.

### Telling 0.2.0 from its early builds
Neither says anything but "0.2.0", and neither can be changed.

| Option | Why not, or why |
|---|---|
| Raise `wire.Version` | It refuses the release too, and its clients |
| Look at the directory | It says what ran here, and not what the peer runs |
| Call the peer's `hello` from each handshake | It needs a connection the other way, on every dial |
| Send a history that only the early build refuses | It would take that for an old disk, and the refusal has a node set its store aside |
| **Go by the exchange of whole histories** | The release's hello always has `Awaits`. Its welcome shows nothing, but it answers an `Offers` with `Asks`, which the early build never does |

So until the finish a dialer always offers a history, which costs each new link a round trip. This tells only those two builds apart for certain: one from between them that has the exchange passes for the release.

### Refusing before the store opens
A refusal in the handshake comes too late for the commonest mistake, which is to install the new program on one node of a cluster that is too old. By then that node has replayed its log, and written records that the
old program cannot read. So a node whose directory can still go back first asks the members what they run, and exits. That can add a second to its start if a member is paused, and only until the finish.

### A stopped cluster that is at 0.1.0
The new program has no gates on 0.2.0, so it writes those formats whatever the cluster's version says. The first idea was to raise that version as the directory opens. But the next handshake would then have
finished the upgrade of a cluster that still ran 0.1.0, and made all its nodes exit. So the version stays, and the directory is marked for 0.3.0. A mark for 0.2.0 would not do: that version would pass entries with stamps on to 0.1.0.

### Making the revision rise
| Option | Why not, or why |
|---|---|
| The commit's hash in the handshake | No two builds could be rolled, even for a fix that changes no format |
| Golden bytes of sample messages | Kept, for those of 0.2.0. But a new field is left out when it is unused, so no old sample notices it |
| A hash of the encoders' source | Every move or renaming would raise it |
| **A digest of which fields each function encodes, of the lengths of the enumerations, and of the checks of gates** | It ignores names and places, and covers records on disk too |

It misses a new meaning for an old field, and a new field of JSON, unless those come with a gate. The rules demand one.

### Writes without stamps
The native port and a forward refuse them. The code is `Forgotten`, and not `Unsupported`: a client of 0.2.0 remembers for a minute that its cluster takes no stamps, and `Forgotten` makes it read the clock again.
So the next upgrade may follow a finish at once. The planner's writes still have none, since they go to its own replica and are never repeated.

## What went
| | Lines of product code | Named durations |
|---|---|---|
| The client's witnesses of clocks | 178, for 37 new | `witnessPoll`, `witnessLook` |
| Ages, dates, the node's witnesses, and the last resort against unpaced sessions | 436, for 39 new | `leastStop`, `maxOvertaking`, `witnessWait`, `leastLeap`, `AnyAge`, `MaxReadingAge`, and two of `maxReadingGap` |
| Gates in the store | 56, for 37 new | |
| Dropping messages for old peers | 39, for 6 new | |
| Gates in the control plane, backups and recovery | 74, and the refusals above added 176 | |

That is 783 lines and ten durations, for 295 new lines. Tests lost 758 lines and the runs of seeds without stamps, and gained about 700, mostly for stored clusters and refusals.

**What could not go.** The stamp of the engine's mirror and the twin of the log's mark were made for going back to 0.1.0. But 0.2.0 believes neither a mirror nor a parity without them, so they stay while a node can go back to it.

## What went wrong
Nodes now refuse a client whose hello names no version. The tests that flood a port with raw frames had named none, and most of them do not read the answers, so they would have passed without sending a request.
They now name one, and give their writes stamps.
