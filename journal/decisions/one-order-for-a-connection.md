# One order for a connection

This supersedes [pipelining](pipelining.md), [overlapping-ranges](overlapping-ranges.md), and what [redis-door](redis-door.md) says of the order of commands.

**Problem.** A Redis connection's commands were ordered only by key, and [ordinary pipelines lost updates](../bugs/pipelines-pass-each-other.md).
Ranges share no log, so two writes to different ranges are in order only if the second waits for the first, or if both are one transaction.
