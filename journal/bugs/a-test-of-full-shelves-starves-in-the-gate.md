# A test of full shelves starves in the gate

Status: fixed.

**How it showed.** `TestShelvesThatHaveFilledTheirDiskGiveBackWhatIsDeleted` failed in one of two runs of the gate, under the race detector: the room did not come back within its minute. A `chaos` was running beside the gate.

**Cause, as far as it is known.** Its job had only the time that others left. With about a core the wait takes 13 s, and with 0.4 cores up to 28, in which the free space grows and falls with each fold.
All of 28 further runs passed. The failed run kept no figures, so it is not ruled out that it met [the wedge of full shelves, which was open then](deletes-wedge-a-full-disk-of-shelves.md).

**Fix.** The test is unchanged, and is a job of its own with two cores. If it fails there, the cause is that bug.
