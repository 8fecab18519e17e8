# A restore split ranges within small collections

**Who found it, and how it showed.** An independent test of the operator's tools restored 400 hashes, each a 40th of a range. All 52 new boundaries lay within hashes. Written through the port, 0 of 20 did.

**Cause.** The first pass writes pages without heads, and the search for split keys kept a collection whole only if it had just seen its head.

**Fix.** A collection begins where the owner of the keys changes. The cut is at its own key, or at its first page if other keys lie between those.

**Test.** `TestASplitCutsNoCollectionThatStillLacksItsHead`.
