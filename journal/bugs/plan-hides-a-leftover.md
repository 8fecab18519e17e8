# The plan of `recover` showed a leftover like a replica

**How it showed.** An independent check [met a span](recovery-from-an-old-copy-passes-for-a-loss.md) that was rebuilt from a copy which its node had given up. The plan said only that it "may have lost its latest writes".
All its replicas were lost. Without that copy the plan would have said that none had survived, and the guide to look for the disks first. With it, the operator had no reason to, and a disk that turns up does not change rebuilt keys.

**Cause.** The inventory listed [leftovers](missed-split-deletes-the-other-part.md) and replicas alike.

**Fix.** The plan and the outcome mark such a span, as `leftover` in JSON, and the plan says to look for the lost disks first. The copy is still used: it may be complete, and `recover` keeps every write that a survivor has.
A disk that turns up later still changes no rebuilt key. Clients have read and written those keys since, and its values would undo confirmed writes and deletes.

**Cost.** A field in two JSON answers. A replica that was down or far behind, and has not been given up, is not marked: nothing that survives need show its age. Kept files [were marked later](plan-hides-the-age-of-kept-files.md).

**Test.** `TestRecoverSaysWhichCopiesAreLeftovers`. On real nodes, `recover-old-copy` of `tools/check` now gets the mark.

**Independent test.** The test fails without the mark. The choice of copies is unchanged, and `recover-old-copy` passed on real nodes.
