# The test of the folds' pace counted a survey's reads

**Who found it.** CI. `TestFoldsGoAtAnEvenPace` saw 13 MB of work in one step of 50 ms, where the median was 3 MB and three times that is allowed.

**Cause.** The test was wrong. Its last step ends at 5 s of virtual time, which is when the first round of surveys begins. A survey rests for 200 times as long as it took, and in virtual time it takes none.
So a whole round reads at that instant, and the test counted as much of it as came before its last look. In 52 runs on a crowded machine the greatest step was 1.8 or 1.9 times the median in 45. In the other seven it was the last step, at 2.0 to 4.8 times, with more read and no more written.

**Fix.** That test's store surveys once an hour. Its load, its seed and its limits are as they were, and so are the 49 other steps. The product is unchanged.
