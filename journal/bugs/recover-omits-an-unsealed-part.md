# `recover` leaves out the surviving log of a range that was never sealed

Status: open.

**Found by** a review of the known limits. [It had been closed as one](recover-stops-at-a-dropped-split.md#a-seal-that-any-leader-can-take), but two designs could end it, so it is a choice.

**How it shows.** All copies of a new range's data are lost after its first write, and before any leader has read it to its end. Its logs survive, the best copy is from before its split, and the parent has dropped the entries between.
The keys get the old copy's values. Their span is listed, and the copy is marked as a leftover.

**Cause.** Only a hash of the range's data can show that its log follows from that copy, and none has been taken yet.

**What was tried.** The range's first write waited for its seal (`b54e77a3`). A node reads its new ranges one after another. In the simulator, a range was split into eight new ones, and each was written:

| A read of one range takes | Writes go ahead | Writes wait |
|---|---|---|
| 0.1 s | All within 0.06 s | The last after 0.9 s |
| 1 s | The same | 4 of 8 are refused after 5 s |
| 3 s | The same | 7 of 8 are |

That trades a listed loss after several disasters at once for silent ranges after an ordinary split.

**Not tried,** for lack of time: to hash each part before the split, and carry that to its origin. No write would wait, but every split would, for a read of the whole range, and it takes new formats. Merged and rebuilt ranges would keep the gap.

**Tests.** `TestARecoveryReplaysAPartThatWasNeverSealed` is expected to fail. `TestARecoveryListsAPartThatWasNeverSealed` demands that the span be listed.
