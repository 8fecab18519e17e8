# Rolling upgrades

## The problem
Nodes with different protocol versions refused each other, and a node refused a directory in any format but its own. Every new feature changes a format, so each would have meant reloading the data.
Nobody can mend a version that is already installed, so 0.1.0 had to come first, and had to cope with successors that did not exist yet.

The outline is CockroachDB's: a cluster has a version apart from its binaries, new binaries behave as old ones until the operator raises it, and until then a node can go back.

## The hard part: the news travels slower than the data
The cluster's version is in the member list, which a node gets a little after the commit, or much later if it is cut off from the planner. Meanwhile a leader that has heard sends it entries in the new format.
Its binary reads them, since only writers check the version. But if the node is now restarted with the old binary, nothing in its directory says that this is wrong. The old binary meets an entry that it cannot apply.

| Option | Why, or why not |
|---|---|
| Put the version in each range's log, ahead of the first new entry | It wakes every range, and covers only what passes through a log. An old binary would find the entry only after it had opened the store and voted |
| Send the version with every message | It costs something on the path of every write, and the loop would have to wait for a sync of `identity.json` |
| Rely on handshakes alone, and close all connections when the version rises | Every lease in the cluster would lapse at the finish |
| **Mark every directory first, and raise the version afterwards** | Chosen. It costs one synced file on each node, once |

None of the others was built. `finish` has three steps:

1. Ask each node that is not removed for its binary's version. A refusal here has changed nothing.
2. Have each write into `identity.json` that no older binary may open the directory. An old binary refuses this call, which covers a node that went back after step 1.
3. Raise the version in the member list, by compare-and-set, unless the list has a node that was not marked. That covers a node that joined meanwhile.

That leaves removed nodes, which can return and be given replicas. A replica arrives only by a snapshot, on a new connection. So each handshake between nodes carries both versions: a new binary marks its directory before it
accepts, and an old one is refused, hears why, and exits. This refusal is distinct from that of an old disk, which would make the node set its files aside.

**A dead node blocks the finish** until it is back or drained. It cannot be marked, and "dead" is only the planner's view: it may still have connections to its peers, which no handshake would judge again.

**A finish that fails in step 2 has barred the way back on some nodes.** Removing the marks would be safe only if no step 3 could still commit, which would take a fence of its own. So a mark and the cluster's version are separate
fields. Marked nodes go on working with old ones, and the message tells the operator to go forward.

## What 0.1.0 takes from a later version
| It meets | It does |
|---|---|
| More fields in a hello or a welcome | Ignores them |
| An unknown operation, or more fields in a request, directly or forwarded | Answers `Unsupported`, and serves the rest of the frame |
| An unknown code in an answer | Takes the attempt's outcome as unknown |
| An unknown call or path | Answers "not found", with its version |
| An unknown field in an operator's command | Refuses it. To ignore an option such as a dry run would be worse |
| A member list of a later cluster version | Exits. It neither saves the list nor passes it on, since it would drop fields |
| A marked directory | Exits, before it has opened the log or the data |

Requests had no length, so one that could not be decoded cost the connection, and put the outcome of every other open write in doubt. They now have three bytes of length. Encoding and decoding a put of 256 bytes
took 102, 91 and 91 ns before, and 96, 111 and 96 ns after, in alternate runs on a busy machine. Nothing else was added to the path of a read or a write.

Raft's messages, heartbeats and reports got no such room. They pass only between nodes, so the gate covers them, and a test pins their bytes as of 0.1.0.

A node's version is part of its contact in the member list, so a restart with another binary registers again, as a new address does. `status` therefore knows the last version of a dead node, and works without a planner.

## How it is tested
Tests build 0.1.0 from its commit, so the old side is never an imitation. `drover-lab chaos --upgrade-from 0.1.0` upgrades, goes back and upgrades again between its usual faults, then finishes and goes on.
Since `e258af2`, its load asks for times to live from the start. These are all the runs:

| Commit | Seed | Faults | Requests answered | Verdict |
|---|---|---|---|---|
| Before expiry | 1, all kinds of fault | 7 | 107,152 | Passed |
| Before expiry | 1, as in CI | 7 | 55,600 | Passed |
| `3fcdffb` | 2 | 30 | 491,443 | Passed |
| `3fcdffb` | 3 | 30 | 492,879 | Passed |
| `e258af2` | 4 | 15 | 500,843 | Passed |
| `e258af2`, with the check of the gate | 1, as in CI | 7 | 61,508 | Passed |
| The same, with the gate taken out on purpose | 1, as in CI | 2 | 40,312 | Failed, as it should: old nodes crashed on an unknown entry |
| `85482ae` | 5 | 52 | 838,173 | Passed |
| `b60f8d2` | 6 | 37 | 578,708 | Passed |
| `68fce66` | 1, as in CI | 7 | 52,883 | Passed |
| `68fce66` | 7 | 22 | 344,814 | Passed |
| `32367ce` | 8 | 24 | 428,698 | Passed |

Taking out the marks, the handshake's part, or the refusal for a silent node each made an end-to-end test fail.

**One bug was found, by reading.** The gate refused every request with options, and a backup's scans have one. With leases those scans bypass the gate, so the test of a backup during an upgrade passed.
With `--reads quorum` no backup could be taken before the finish.

## Not done
- The simulator runs one version. Mixed clusters are tested only on real processes, on one machine.
- Nothing limits how many versions an upgrade may skip. There are only two so far.
- Write latency during an upgrade was not measured. It should be that of [a rolling restart](restarts.md).
