# On shelves, an interrupted `verify` ended twelve nodes at once

**Who found it.** An independent run of the main job on 80 machines.

**How it showed.** One node was killed while it ran `drover verify`. Twelve others exited within 60 ms, with `read the keys ["", max) from ….tray: context canceled`. 5,982 ranges were down. Ctrl-C did the same on one machine.

**Cause.** A check reads a file through its caller's reader, which passes by the caches, is paced, and fails when the caller gives up. A read of a list that fails without being damage is told to the store's owner, so that a disk which refuses one twin is not hidden by the other.
That stops the store. The code did not ask whose reader had failed.

**Fix.** Only the store's own files report there. A stand-in's errors go back to its caller, as findings or as the check's error. A disk's refusal still arrives that way, since a check reads both twins apart.

To test for `context.Canceled` in the engine would have ended this case, and left any other error of a caller's. The other long operations take no error from their callers: a visitor only says whether to go on.

**Cost.** None.

**Test.** `TestAnOperationThatIsCancelledAtAnyStepLeavesTheStoreRunning` cancels five operations at every step, in both layouts. The check on shelves failed before.
