# A growth from 600 to 1,000 nodes collapses

Status: open.

One run of `818902d6` had 15 nodes on each of 40 cloud VMs of 8 cores, with 200,000 ranges, 100,000 writes and 375,000 reads a second. The 600 nodes were even 87 s after `init`, and the preload took 117 s.
Ten more nodes then started on each machine. Half of the moves were never seen to be done, so the planner was not killed. After six minutes the nodes that were asked gave no status, and after nine a dial to the first node still timed out.
The answers were not checked to the end. The cause has not been traced, and no test shows it: a growth from 24 to 40 nodes passes.

About 44,000 of 240,000 moves were seen to end. Nodes began to count as down within two minutes of the join. In the end the two machines that we looked at had no idle CPU, and over 45,000 connections each.
