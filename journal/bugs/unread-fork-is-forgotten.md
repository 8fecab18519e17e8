# One failed read at a start ended the warning of lost writes

**How it showed.** By reading what a node does when it [opens its directory in a shortage](shortage-at-the-directory-ends-the-process.md), and then in a test. If it could not read `lost-writes.json`, it ran as if there were none until its next start.
`status` did not warn, and on a cramped disk the node was free to delete the store that it had set aside, which may have the only copy of those writes.

**Cause.** A read that failed left what was known before, which at a start is nothing. The file is read again only while it is known to be there.

**Fix.** The file counts unless it is seen to be absent, which takes no descriptor. It is then read every second, as before.

**Cost.** Until it can be read, the warning names neither the right store nor its spans.

**Test.** `TestAForkThatCannotBeReadAtAStartIsStillThere`.

**Independent test.** The test fails with the fix undone, and a real node that could not open the file warned. It also warns falsely if there is no such file, for as long as looking for it fails with `EIO`.
