# `status` hid the warning of lost writes, if its node had been drained

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md).

**How it showed.** An independent tester drained the witness of the lost writes while it was down. It returned, found the fork and set its store aside. `drover status` said healthy and gave no warning, twice of twice. Without the drain it warned.

**Cause.** The new store inherits the drain, holds nothing, and is removed at once. `status` and the dashboard left out the warnings of removed nodes.

**Fix.** They show every warning. The planner leaves out that of a removed node only once it is silent or dead.

**Cost.** None. The warning still goes when the machine is switched off, and `drover drain --wait` does not repeat it.

**Test.** `TestStatusShowsTheWarningOfARemovedNode` and `TestARemovedNodeWarnsForAsLongAsItRuns`. The tester's script now gets the warning.

Another independent tester read the change and found no fault in it. Its tests fail without it.
