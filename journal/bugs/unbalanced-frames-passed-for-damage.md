# A log from before large frames were balanced passed for damaged

**How it showed.** A node of a6d7991e was stopped cleanly. A later build set its directory aside: "a frame that was synced is bad or missing". Every node of such a cluster would have done so. Logs of 0.2.0 and earlier were not affected.

**Cause.** 7f1e8f1a gave each frame of over eight sectors [eight more of parity](../decisions/one-sync.md), and kept the format's number. Replay worked out from a frame's length where the next begins, so in an older log it looked eight sectors too far.
No stored log in format 3 was among the tests.

**Fix.** Each sector's stamp already says how many sectors its frame has. Replay asks the stamp, and notes for each segment where its unbalanced frames end. The scrub and `drover recover` follow that, and a segment may hold both kinds.
A balanced frame's stamp counts eight sectors more than its length gives, so it cannot be taken for the older kind. Refusing such a log would have needed the same check, and left its owner with no way forward.

**What is left.** Until the older segments are freed, damage beyond one bad page may cost the whole log where it would have cost an entry, since a large frame's missing sector is rebuilt as if it were balanced. The checksums catch that.
An older file may also have just one sector after its last frame. If that page is bad too, a start reports damage.

**Tests.** `TestStoredLogsOpenWholeAndGoOnInSectors`, `TestStoredLogsOutlastAnyBadPageInSectors` and `TestStoredLogsLeaveWholeRemainsInSectors`. They have a stored log of each layout, so they also fail if today's changes.
