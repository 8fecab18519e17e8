# With one node dead and slow disks, a light client was refused as overload

**How it showed.** An independent check killed one node of three, whose other two took 200 to 300 ms over a flush. A client with one call open for each range had some ranges take no write for 7 to 15 s. Nearly every failure was a refusal as overload.

**Cause.** Every write counted as late, so the pool of credit shrank to its least, which cannot make a disk quicker. The rule for [a late peer](late-peer-taken-for-overload.md) did not apply, since it wants steady round trips, and short ones never are.

**Fix.** A commit that needs a slow disk may take two of its batches before it counts as late. That holds only while the batches are small and probes show no queue, since otherwise less load would help.
The scenario now has next to no refusals. Its elections still [take over 5 s](late-voter-needs-over-five-seconds.md).

**Test.** `TestASlowDiskIsNoQueue`, and `disk-slow-election` of `tools/check`.
