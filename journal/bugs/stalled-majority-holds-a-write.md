# With two stalled disks, writes ended as unknown long after the majority was lost

**How it showed.** `disk-stall-two` of `tools/check` saw one such Redis write with seed 1515, and one with seed 1061427. An independent tester then froze two disks, and wrote to the ranges that had lost their majority from 8 s to 38 s later. Between 9 and 58 of about 1,000 writes ended as `UNKNOWN`, and a third took over 2.2 s. With the two nodes killed, none was unknown. No data was lost.

**Cause.** Stalled nodes answer heartbeats, so the third replica expected an election, and held each write for 500 ms whatever its deadline. The stalled nodes said only that they did not lead. The router kept a quarter of a write's time in reserve only if the latest refusal was `Unavailable`, and otherwise 100 ms. So the deadline found the last attempt still held.

**Fix.** A replica that has had no leader for 500 ms refuses a write at once, if that has under 1 s left. That also serves clients of 0.1.0, and those with short deadlines.
The router remembers that a range was called unavailable until it has news of it or a final answer, and keeps the reserve meanwhile.

| Five nodes, on busy cores | Unknown | Over 2.2 s |
|---|---|---|
| Before | 8 of 918 | 552 |
| The replica's part alone | 0 of 1,059, and 4 of 1,176 on busier cores | 395 and 162 |
| Both parts, on the busier cores | 0 of 897, and 0 of 819 | 1 and 1 |

**Cost.** If an election takes over 500 ms, a write that is nearly out of time backs off or is refused, where it might have been held until the election ended. It is safe to retry.

**Test.** `TestAWriteToAStalledMajorityIsRefusedBeforeItsDeadline` and `TestAnUnavailableRangeKeepsItsReserveWhoeverRefusesLast`.

An independent tester ran the case again: all 1,131 writes were refused, and none took over 2.2 s. `no-majority` and `disk-stall-two` held with seed 1061427, and each test fails with its part undone.
With one node of three paused or killed, three times each, none of 6,709 Redis writes was refused. When a lost majority came back, refusals were no more than before the fix (286 against 561, in one run each). Go clients with short deadlines were not tried.
