# A voter that missed a split deleted the only copy of the other part

**How it showed.** A voter was down while its range split and the left part moved. The right part's other two voters were then lost. When the voter was started, it got a snapshot of the left part, or
heard of its removal from it, and deleted the whole span. `drover recover` found no copy of the right part, however old its keys.

**Cause.** `Install`, `retireRemoved` and `load` discarded all of the old replica's data. The snapshot or the proof of removal speaks only for the keys that the range still has.

**Fix.** Every state that the store gives up now passes through `Store.supersede` (`store/leftover.go`). If the newer descriptor does not cover it, it stays as a *leftover*, until each of its keys has a later replica
on this node, or the range map shows that key's range without this node. A range that a recovery has rebuilt counts only once it has three voters. `recover` reads a leftover like any copy.
The entries that the old replica had not durably applied are kept too, up to 16 MiB: see [the damaged part](snapshot-replaces-last-copy-of-a-part.md).

Nothing marks a leftover on the disk. It is an older state, or one with a tombstone, as a crash can leave, and each start judges it afresh.

**Cost.** The old data stays whole until the last part has arrived, so a node that missed a split needs room for that range twice meanwhile. If it has to refuse a part's snapshot
for lack of room, and that part has committed without it, those keys count as safe too (`Store.NoRoom`). Otherwise the leftover would keep out its own replacement for good. Data that a crash kept from being deleted now waits for the range map.
`status` counts leftovers with the removed replicas that are not yet deleted. Version 0.1.0 deletes them as it starts, as it always did.

**Test.** `TestRecoverKeepsTheKeysOfAVoterThatMissedASplit` and `TestANodeThatKeepsDataFromBeforeASplitCanGoBack` on real processes, and `TestRecoverFindsWhatAVoterHadBeforeASplit` and the script `leftover_makes_room_for_its_part` in the simulator.
Every run of the simulator now checks, at each deletion, that no voter gives up its only copy of a range (`checkKeepsItsCopies`).
