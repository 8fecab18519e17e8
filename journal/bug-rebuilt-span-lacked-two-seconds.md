# Once, a rebuilt span lacked more writes than the check allows

**Open,** and probably a fault of the check.

**How it showed.** An independent tester ran the scenario `recover` of `tools/check`, with seed 60931, at `f5fdbdd` on a very busy machine. Three of six nodes were lost. One span, which `recover` listed as one that may lack writes,
lacked those of the last 2.0 s. The check takes a survivor that was running to have all but the last second.

**Cause.** Not proved. The copy was on a node that had just joined, and had no entries. That is what a learner has just after its snapshot lands, and the scenario slows snapshots to 1 MB/s. If so, no survivor ever had those writes, and no promise was broken.

**What was tried.** 24 tries to time a loss so, on that program and at `8c3a1d7`, gave either all writes or an emptied span. The check was left as it is. It could tell if it knew which survivors were learners when the nodes were lost.

**Test.** None shows it again.
