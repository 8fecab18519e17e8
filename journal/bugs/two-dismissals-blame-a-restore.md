# Of two `restore --dismiss` at once, one blamed another restore

**How it showed.** A tester of [that command](doubt-about-a-restore-never-ends.md) ran six at once. Two failed with "another `drover restore` has taken over", although none ran and the warning had ended.

**Cause.** The command replaces the record that it has read, and took any change of that for a failure.

**Fix.** After a refusal it reads the record again, and succeeds if no restore is left in it, as it does when run a moment later.

**Cost.** None.

**Test.** `TestADoubtAboutARestoreCanBeDismissed` now begins with 16 dismissals at once. Without the fix, eight failed.

An independent tester read the change and found no fault. Without the fix the test failed in two runs of four, on four busy cores.
