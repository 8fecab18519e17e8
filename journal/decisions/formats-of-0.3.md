# The formats of 0.3.0, agreed once

## The problem
Several redesigns run side by side, and they all change the same four encodings: the descriptor, the heartbeat, the request and the stored value. Last time each change found room for itself. A session's gap
hid in a boolean's byte, a warning in a count, and two builds with different formats both called themselves 0.2.0, so that a rolling upgrade between them failed a third of Redis writes.

This entry fixes where each new field goes before any is built. **It is an agreement, and nothing in it was measured.** A change that finds it wrong says so in its own entry.

## Rules for all
1. Each format has a gate in `internal/base/version/gates.go`. Only its writer checks it.
2. What uses nothing new keeps the bytes of 0.2.0. So a node can go back until `upgrade finish`, and stored data needs no rewriting.
3. What is new must make a reader of 0.2.0 fail, and not misread: a kind, an op or a bit that it refuses.
4. Between two releases, `version.Formats` tells builds apart. Data that such a build has stored need open only in the release.

## Each format
| Gate | Where | Encoding | Without it |
|---|---|---|---|
| `LogSectors` | The Raft log, format 3, from a new segment on | Each sector of 512 bytes ends with a stamp of 16, and the sync of a frame also writes a page of parity. New files are filled with stamped sectors. [Where that departs from the agreement](one-sync.md) | Format 2, with two syncs |
| `VouchedReads` | Frames from a client; the heartbeat, as kind 64; the forward, as kind 65 | A frame begins with its sender's machine and clock. A heartbeat adds the last one heard and its machine, and a forward its sender's clock. [Why](vouched-reads.md) | A follower confirms the read |
| `LentClocks` | An item between two nodes | No body, answered by [the machine and a reading of its clock](redis-hop.md) | A follower confirms the read |
| `ClosedRanges` | A request, an entry and a range's records | The op `SetGate`, the flag `ForRestore` and the record `a`. See [serving-only-when-whole.md](serving-only-when-whole.md) | A restore is refused |
| `LinkCounts` | The heartbeat, as kind 64 | [A count of messages](behind-or-stuck.md) | Only answers to probes show progress |
| `LinkCredit` | The probe, as kind 66 | Whether it follows bulk, and in an answer the bytes that may follow it. [Why](followers-grant-credit.md) | The sender's own window |
| `RangeLoops` | Nowhere | A lane in the descriptor was agreed, and [proved needless](several-loops.md) | |
| `FiveReplicas` | The descriptor, tag 2 | The number of voters that the range should have: 3 or 5. A descriptor may then list up to six replicas. A move without a target only removes | 3 |
| `LogOnlyVoter` | Two kinds of message. Tag 3 of the descriptor was agreed, and [is not used](log-only-voter.md) | One invites a voter to skip. The other carries the tail of its log to a voter that has data, or [the end of a move](../bugs/followers-miss-the-end-of-a-move.md) from one follower to another | None lacks data |
| `BackedLogs` | A record of the Raft log | Bit 1 of the byte that says "removed": [another voter has the data](log-only-voter.md#a-sender-that-has-restarted) | A sender that has restarted lets nobody skip |
| `Transactions` | A request with a new op; kinds of entry from 32 | `Key` is the first key, which routes it, and `Value` is a section: the conditions, and then the writes, each encoded as an entry encodes one. So sessions, stamps, forwarding and retries see one ordinary write | Refused as unsupported |
| `ReverseScans` | A request | The flag `Reverse` on a `Scan`, whose `Key` is then [its greatest key](reverse-scans.md) | It is refused |
| `Merges` | An op, four kinds of entry, a kind of message, the record `e`, and the upper half of a generation | [Not part of the agreement](merges.md) | No range merges |
| `TypedValues` | The header of a stored value | The eight bytes after the marker are a deadline, which is never negative. If their top bit is set, one byte of type follows them. Type 0 is a string, and is never written | A string |

`RangeLoops` was never needed: [the loops](several-loops.md) change no format.

**The descriptor grows once.** Bit 6 of the move's priority, which 0.2.0 refuses, says that a section follows: pairs of a tag and a number, by rising tag, without those that are zero. An unknown tag is an error.

## What else was considered
| Choice | The other way | Why not |
|---|---|---|
| Tags in the descriptor | A new layout with three fixed fields | Every range pays for them in each map, report and route, a million times, and a merge would need a fourth. With tags, most ranges pay three bytes for their lane |
| Unknown tags are errors | Skip them | A node that drops "this voter has no data" when it rewrites a descriptor can lose a write |
| A lane in the descriptor | The range's ID modulo the loops | A split's parts would be born in another loop's log, and a hot range could never be moved off a busy loop |
| Sixteen lanes | The loop's own number | Nodes with different cores have different numbers of loops |
| A transaction inside one write's value | A request with a list of keys | Routing, sessions, chains and admission would each need a second path |
| The deadline's top bit | A header on every value | Every stored value would have to be rewritten, and a plain put would pay for it |
| Counts that only rise | Grants of so many more bytes | A lost or repeated grant changes the window for good |
