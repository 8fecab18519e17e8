# `drover recover` waited for ever on a full disk

**How it showed.** A tester of `recover` left 2 or 20 MiB free on the only survivor's disk. `recover --yes` printed its plan, and then nothing, for as long as it was left to run.
With 120 MiB it said that there was no room. No data was lost.

**Cause.** A survivor waits until the stop of its dead replicas is durable. That takes a flush, and storage creates no file in the last quarter of the disk's reserve.

**Fix.** If there is still no such room after 3 s, in which the log may give some back, the survivor refuses, and the command names it. The run has then been interrupted like any other.

**Cost.** A run no longer goes on by itself once there is room.

**Test.** `TestRecoverSaysThatASurvivorIsDeepInItsReserve`.

A tester of the fix left 10 to 90 MiB free, before a run and at several moments of it. Each run ended, and after a refusal the next one, with room, gave back every key, also after a kill.
