# Two `drover certs password` at once undid each other

**How it showed.** An independent tester removed one password and added another at the same moment. Of 99 that were removed with exit 0, 20 still wrote, and 15 of 97 new ones were refused.

**Cause.** Each command read the list, changed it and wrote it back, with no lock. `drover certs node` copies the list too.

**Fix.** These commands, and `drover certs client`, hold an `flock` on `ca.key` while they work. It ends with its process, and adds no file.

**Cost.** They take turns, and fail on a file system that has no locks. Version 0.1.0 takes no lock.

**Test.** `TestChangesAtTheSameTimeDoNotUndoEachOther`. In the tester's case no change is lost any more.

An independent tester reran 100 such pairs of changes, and none was lost. The test fails if the lock is shared.
