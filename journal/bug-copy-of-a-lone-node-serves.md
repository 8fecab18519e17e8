# A copy from when a node was alone serves old values

**Open.**

**How it showed.** The directory of a cluster of one node was copied. Two nodes joined, and a write was confirmed. All stopped, and the copy was put back. It served the old value.

**Cause.** A replica [in doubt](bug-copied-directory-votes.md) waits for the other voters that it knows of, and this one knows of none. It has the same bytes, and hears the same silence, as a cluster of one whose directory has been moved.

**Fix.** Not tried. The only one is to refuse until the operator creates `trust-copy`, which would stop every cluster of one after a move or a `chown -R`.

**Test.** `TestACopyOfAClusterOfOneDoesNotServeOnceThatHasGrown` is expected to fail.
