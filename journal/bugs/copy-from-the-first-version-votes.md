# A copy of a directory that 0.1.0 last ran votes

**How it showed.** A tester of the operator's tools copied a node's directory with `cp -a` just before its upgrade. A write was confirmed while a second node was away. The third went down, the copy was put back, and the second returned.
They served the old value, and confirmed a write that was later lost.

**Cause.** A copy is [found by its broken seal](copied-directory-votes.md). Version 0.1.0 makes none, and a directory without one was trusted.

**Fix.** Without a seal, the log's mark is judged by itself. A running store writes that file at every sync, which sets its times of modification and of change together, long after its birth.
A copy either has the two apart, or was last written within 100 ms of its birth. It is then in doubt like any other.

The second sign is a guess, so it does not count against a node that has never seen a peer, whose doubt only the operator could end. Some copies still look like the original, as [one of blocks](copy-of-blocks-votes.md) does:
one without times that is of such a node or on a file system that keeps no time of birth, and one on which 0.1.0 has run again.

**Cost.** A directory that is moved to another disk during its upgrade waits as any copy does.

**Test.** `TestACopyIsFoundWithoutASeal`.

A tester put such a copy back in six ways. `cp -a`, `cp -r` and `tar` were noticed, but not [`cp -r` over the old files](copy-over-an-unsealed-directory-votes.md).
