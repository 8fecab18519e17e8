# A leader that restarted without its data held its followers

**How it showed.** In the simulator, a late append of a leader that had since restarted left its range without a leader until the range map came.

**Cause.** The append bound the followers to that leader's node in its new boot. Only the leader could have freed them, and it no longer knew of the range.

**Fix.** No replica leads one term in two boots. A follower notes the boot in which it supported a term, and takes no message of that term from a later boot as a sign of life.
It notes the boot only while heartbeats arrive promptly, since after a pause the last one that it has read may be from the boot before.
It [can still be wrong](follower-never-supports-a-restarted-leader.md), so the doubt lasts only 600 ms.

**Test.** The scripts `late_append_outlives_its_boot` and `paused_follower_hears_term_before_boot`.
