# A leader with a full disk kept its range if its successor was slow

**How it showed.** In the simulator, a range with two voters that had room refused writes for as long as one of their disks was slow.

**Cause.** The transfer gave the successor 150 ms to catch up. After that the leader went back to proposing sweeps and ticks, which the successor never caught up with.
If the transfer did get further, the successor's request for votes waited for its sync, and the full leader took the range back first.

**Fix.** A full leader stays in the phase that it has reached while its followers catch up. If its successor has not taken over in time, it makes way, and does not campaign at once.

**Test.** The script `full_leader_waits_for_slow_successor`.
