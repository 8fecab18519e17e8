# A follower on a slow link filled its leaders' disks

**Who found it.** An independent test of [the fix for busy ranges](busy-range-is-never-copied.md), which was one of its two causes.

**How it showed.** Three nodes had disks of 900 MiB, and 38 MiB of data that was overwritten at 32 MB/s. One had a link of 40 Mbit/s. Each of the others became full three times in two minutes, with stalls of up to 2.3 s.

**Cause.** A leader kept the entries after an unpaced snapshot until its disk was full. By then it refused writes, and the next leader did the same.

**Fix.** It lets them go halfway between nearly full and full, which is as far as any repair may fill a disk (`diskRoom.tight`). To let go at nearly full would bring the old bug back on a large disk with 16 GiB free.

| 65 s, without splits by load | Times full, before | Slowest write | After, in two runs | Slowest write |
|---|---|---|---|---|
| 900 MiB, 40 Mbit/s | 3 | 1.9 s | 0 | 0.08 s |
| 1,200 MiB, 12 Mbit/s | 1 | 0.9 s | 0 | 0.12 s |

**A wrong turn.** For a while the fix seemed to change nothing. The program that stood for "before" had been built with it.

**A second cause, which 0.3.0 has too.** With splits by load a leader still became full in some runs of 120 s. We took that for the same regression, and it was not: the log stayed at 300 MiB, as on the sound follower.
It was storage that took up to 340 MiB for 38 of data, and 0.3.0 became full in the same way. A snapshot's view needs a few values of each file that was flushed before it, and so holds them all.
A rewrite would free the rest, but spared every file for its first 15 s, however little room there was.

**Second fix.** That age now goes with the room between nearly full and full: a second for each 256 MiB, up to 15 s (`engine.rewriteAge`). It cannot follow the free space, since Pebble reads it only when it opens.
Compactions that copy their values would need no age, but one table can refer to more values than the disk has room for.

| One run each, side by side | Times full, 0.3.0 | After the first fix | After the second |
|---|---|---|---|
| One range, 40 Mbit/s, 120 s | 1 | 0, with at least 260 MiB free | 0, with at least 338 |
| Eight ranges, 20 Mbit/s, 90 s | 4, and 34 failed writes | 8, and 30 failed writes | 0, and none |

**Cost.** A leader with so little room cannot repair a range whose log turns over during a copy, until it is split.
A disk of under about 42 GiB may rewrite values that would have died within seconds. That cost was not measured.

**Tests.** `TestADiskIsTightWellBeforeItIsFull`, `TestWhatAFullLogKeepsForACopy` and `TestASmallDiskDoesNotFillWithYoungFiles`.
