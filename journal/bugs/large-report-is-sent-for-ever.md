# A report that was too large for its link was sent again for ever

**How it showed.** Three nodes had 2,100 ranges with bounds of 4,000 bytes, and a network of 100 Mbit/s. After one restart, `status` called all ranges unavailable and two nodes unreachable, for good. Every write succeeded.

**Cause.** A report was bounded by its count of routes, and so could have 16 MiB, but has 1.5 s to arrive. One that failed was put back whole, and the repeats filled the link. A reply could likewise pass its bound of 64 KiB by a page of 64 routes.

**Fix.** A report has a budget of 256 KiB for its routes, loads and events. That falls to a quarter whenever a report takes most of its time, down to 4 KiB, and doubles after a quick answer. A reply can end within a page.

**Test.** `TestANodeWithManyLongBoundsIsHeardOverASlowLink`, `TestReportsShrinkUntilTheyArrive` and `TestLongBoundsDoNotStretchADelta`.
