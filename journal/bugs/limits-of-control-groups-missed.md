# A node missed some limits of CPU and memory, and took more memory than there was

**Who found it.** A study that read our code against what it relies on. No node was run under these limits.

| Missed | Why |
|---|---|
| A limit of CPU on a parent group, one that changed, or any if `GOMAXPROCS` was set | We took it from the runtime's first `GOMAXPROCS`, which reads only the process's own group |
| systemd's `MemoryHigh=` | Our library reads only the hard limit |
| `--memory` beyond the machine's | It was only a warning, since a node might have run so for long |

The node then told its admission and the planner of cores that it did not have, or grew its caches until it was throttled or killed.

**Fix.** Package `cgroup` takes the least limit from the process's group up to the root, in both versions. That of CPU is read again every 5 s, and that of memory at the start. More `--memory` than that is refused, with both figures.

**Test.** `TestTheLeastLimitOfAnyLevelCounts`, on made-up trees; `TestAChangeOfTheLimitIsNoticed`; `TestMemoryFitsTheContainer`.
