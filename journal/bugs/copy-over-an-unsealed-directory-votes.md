# A copy that 0.1.0 left votes if it is written over the directory

**How it showed.** A tester of [the fix for directories without a seal](copy-from-the-first-version-votes.md) repeated its case, but put the copy back with `cp -r copy/. dir`. The old value was served, in 2 runs of 2.

**Cause.** The log's mark kept its time of birth, and its other two times agreed. `LOCK` showed the overwrite, but counted only as part of a seal.

**Fix.** A directory without a seal is also in doubt if `LOCK` has been written since its birth. That is a guess like the other, with the same exceptions.

**Cost.** A directory whose `LOCK` was ever touched is in doubt once after each upgrade from 0.1.0, until it has heard from its peers.

**Test.** `TestACopyIsFoundWithoutASeal`.

A tester upgraded one node and three under load, singly and all at once, and none was taken for a copy. With every `LOCK` touched, three nodes still served after each step.
