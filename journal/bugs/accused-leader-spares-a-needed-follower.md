# A slow leader made way each second, just before it would have turned to its full follower

**How it showed.** In the simulator, with seed 83030127, a range answered no read for 5 s. One voter was full, and the leader and the third were short of CPU, the third by seconds. The leader stepped down a second after each election, and won again, since only it had the whole log.

**Cause.** A leader sends a full follower nothing until the other has been silent for a second. An accused leader whose entry has waited a second makes way, if the others are a quorum without it. The full follower counted toward that quorum, and each new term began by sparing it again.

**Fix.** A leader with room is not dispensable if the followers with room are no quorum. Any other leader would need it for each write.

**Cost.** Beside a full follower, a slow leader that cannot transfer its leadership stays until it is shunned.

**Test.** The script `accused_leader_spares_a_needed_follower`, which shows the needless election. The seed had been redrawn by the time of the fix.

**Independent test.** The script fails with the fix undone. Real nodes with full and frozen disks, starved, paused and killed amid moves gave no wrong answer. The case itself was not staged on them.
