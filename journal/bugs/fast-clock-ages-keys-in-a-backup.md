# One fast clock aged keys while a backup or a restore ran

**Who found it.** We did, in designing [the agreed clock](fast-clock-expires-keys-early.md).

**How it showed.** In virtual time, with a clock that gains 1%, a backup of 50 s dated a part 468 ms early if that clock was the command's, and 446 ms if it was the node's.
A long restore gave 394 of 400 parts too great an age. It was not tried on real nodes.

**Cause.** A majority gave the date only once: at a backup's end, and at a restore's start. Single boot clocks counted from there, with a margin of 0.05%.

**Fix.**
- A backup also asks for dates as it begins. The two sets bound what the command's clock and each node's have gained on the majority. That comes off each time that they have measured, up to 1% of it. A clock that could not be checked gives up the whole 1%.
- A restore asks for dates again every 10 s, and takes 1% off the time since.
- A node that loads a part counts on by its agreed clock.

Nothing sent or stored has a new form.

| Considered, and not built | Why not |
|---|---|
| Take 1% off the whole run | An hour's backup would make keys 36 s late, with no clock wrong |
| Use a clock's mean pace over the backup | A gain that began midway would still date the later parts early |
| Fresh dates during a backup too | A paused command has none from near the moment at which a part began |

**Cost.** Restored keys expire up to about 0.1 s later. While a node neither answers nor refuses connections, a restore starts no part for 2 s in every 12.
If half of the machines that tell their date at a backup's end did not at its start, keys are late by up to 1% of its length for each of the two clocks.

**What went wrong on the way.** The first tests slept until 2027, since a bubble's date passes for unset. That gave them the real boot clock, and they passed without the fix.

**Tests.** `TestAFastClockDatesNoPartEarly`, `TestAFastClockAgesNoPartOfALongRestoreTooMuch` and `TestALoaderAgesKeysByTheAgreedClock`.
