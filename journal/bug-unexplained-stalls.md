# Four stalls and refusals were seen, and never explained

**Open.**

**How it shows.** All were on older code, on shared machines.
- [Each repair of a hot range](repair.md) had 2 s with few writes or none.
- [Forwarded scans](node-bounds.md) once held a write for 959 ms.
- [A write was refused](test-changes.md) once while a disk filled, for another reason than that.
- [The disk stood still](rounds.md#what-went-wrong) for seconds in two benchmarks, and up to 72,821 requests failed. Drover may have caused that.

**Cause.** Not known.

**What was tried.** The second and third did not recur when they were run again. The others were not yet traced.

**Test.** None, since no way to cause them is known.
