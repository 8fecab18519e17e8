# A drain that cannot fit is begun, and never ends

**Found by** a study of 0.4.0, which replayed other stores' bug reports.

**How it showed.** A node held 225 MiB, and the three others had 45 MiB in all until they were nearly full. The drain used that up and 135 MiB more, and stopped with 9 of 36 replicas left. Without a terminal `--wait` printed nothing more.

**Cause.** `CanDrain` asks only whether some node takes replicas now.

**Fix.** The coordinator compares what all draining nodes hold with what the others have to spare, and refuses with both figures. A refusal cannot be overridden, so it errs toward accepting: a node counts with no more than its disk has in use, since data may compress, and zones are ignored.
For the drains that get stuck all the same, `--wait` prints why moves are blocked.

**Tests.** `TestADrainThatCannotFitIsRefused` failed before. See also `TestAWaitForADrainSaysOnceWhyItIsBlocked`.
