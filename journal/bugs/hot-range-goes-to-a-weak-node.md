# The hot range goes to a weak node, and stays

Status: open.

**How it shows.** In two of six growths on 20 cloud VMs, 22,548 (`6e25dc8c`) and 76,874 (`a3f5d5c5`) requests failed. The first of each was on the hot range, which is sent 20,000 writes a second, and whose p99 during the moves was 10 s.

**Cause,** as inferred from [earlier runs](../measurements/quarter.md). The range moves to a new node on a weak machine. That gives up its other leaders and keeps this one, although it serves fewer writes than it is sent: a burden is never passed on (`burden.go`).

**Test.** `TestAWeakNodePassesOnARangeThatIsTooHotForIt`, in placement's model: after four minutes at a weight of a quarter, a node leads the hot range and 7 others, where the mean is 300.
The model serves no requests, so it shows only that the range stays.
