# A test of full shelves starves in the gate

Status: fixed.

**How it showed.** `TestShelvesThatHaveFilledTheirDiskGiveBackWhatIsDeleted` failed in one of two runs of the gate, under the race detector: the room did not come back within its minute. A `chaos` was running beside the gate.

**Cause, as far as it is known.** Its job had only the time that others left. With about a core the wait takes 13 s, and with 0.4 cores up to 28, in which the free space grows and falls with each fold.
All of 28 further runs passed. The failed run kept no figures, so it is not ruled out that it met [the wedge of full shelves, which was open then](deletes-wedge-a-full-disk-of-shelves.md).

**Fix.** The test is unchanged, and is a job of its own with two cores. If it fails there, the cause is that bug.

## It failed again, and had not starved
It failed once in a run of the package without the race detector, where it needs 3 s of CPU. Of 220 further runs, 25 or 40 at a time on five cores, one failed.
That store had 32 MB free, twice its margin, and nothing left to do. It was quiet and not thrifty, and so kept 16 MB of dead trays, as it may with room.

**Cause.** The test stopped writing at the first instant at which its own look found the disk full, with what was still unwritten. A checkpoint can end that within the 200 ms between two of the engine's looks.
The engine then never took the disk for full, and 1.1 times the data is promised only for one that is. So the test was wrong, and the first failure may have been this too.

**Fix.** The test writes on, whenever there is room, until the engine has found the disk full too. Its sizes, seed and limits are as they were. The product is unchanged.
It then passed 280 runs, 40 at a time. At one failure in 220 that is weak evidence by itself.
