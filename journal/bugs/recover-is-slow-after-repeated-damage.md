# `drover recover` was slow after repeated damage

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery of a few MiB took 47 to over 90 s after repeated damage. 0.3.0 did so too. There was no control, and a shorter script did not show it.

**Cause.** Stacks showed `Archive.firstBadValue` in Pebble's `CheckSliceForBitFlip`. Whenever a block fails its checksum, Pebble tries to flip each of its bits, for the sake of its error message. An archive read each value of a bad blob block by itself, in every pass.

**Fix.** An archive checks each block of a damaged blob file once, with the engine's own reader, and gives Pebble only the sound ones.

One run each, on a shared machine, of `Archive.Unreadable` on a file of 2 MB with nine tenths garbled:

| | First pass | Second |
|---|---|---|
| Before | 5.2 s | 5.4 s |
| Remember the blocks at which Pebble has failed | 3.2 s | 0.3 s |
| Check them first | 0.013 s | 0.008 s |

We had guessed that the cost was in repeating the search for each key of a block. A block has only two such values, so remembering was not enough. The tester's whole script was not run again.

**Test.** `TestABadBlockOfValuesIsNotReadForEachOfThem`.
