# Four stalls and refusals were seen, and never explained

Status: open.

**Open.**

**How it shows.** All were on older code, on shared machines.
- [Each repair of a hot range](../decisions/repair.md) had 2 s with few writes or none.
- [Forwarded scans](../decisions/node-bounds.md) once held a write for 959 ms.
- [A write was refused](../measurements/test-changes.md) once while a disk filled, for another reason than that.
- [The disk stood still](../decisions/rounds.md#what-went-wrong) for seconds in two benchmarks, and up to 72,821 requests failed. Drover may have caused that.

**Cause.** Not known.

**What was tried.** The second and third did not recur when they were run again. The others were not yet traced.

**Test.** None, since no way to cause them is known.
