# The plan of `recover` did not warn that kept files may be old

**How it showed.** An independent tester lost all three nodes of a range. `drover recover` rebuilt it from a store that another node had set aside long before, and said only that the latest writes might be lost.
Overwritten and deleted keys were back, and a disk that turned up afterwards could change nothing.

**Cause.** [The mark for a leftover](plan-hides-a-leftover.md) was given only to data in a running store. A store that was set aside stays for as long as there is room.

**Fix.** Every copy among kept files has the mark, and so the plan says to look for the lost disks first.

**Cost.** Files that were set aside a moment ago are marked too, since nothing that survives need show their age.

**Test.** `TestKeptFilesStayWhileARangeThatMayBeInThemIsDown` checks the mark. The tester's script now gets it.

An independent tester got the mark in each recovery from a store that was set aside, also during an upgrade.
