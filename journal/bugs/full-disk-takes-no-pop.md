# On a full disk, nothing can be taken out of a collection

Status: open.

**Who found it.** An independent test of collections.

**How it shows.** A backlog fills three disks. `LPOP`, `LTRIM`, `HDEL`, `ZPOPMIN` and the like get `TRYAGAIN: there is no disk space`, and a consumer got no job in 70 s. `DEL` works.

**Cause.** They put the head again, and `statemachine.Grows` takes any put for growth.

**To do.** Let the runner mark a Commit that puts no more than it replaces and deletes. No client may set that mark, and a pack may mix pushes and pops.

**Test.** `TestAFullDiskTakesPops` is expected to fail, with `-heavy-bugs`.
