# An MSET or DEL with 16 MiB of keys can fail, where 0.2.0 took it

Status: open.

**How it showed.** An independent check sent the largest commands that the port allows to three nodes with `--memory 256MiB`, and to three of 0.2.0. All shared four cores of a busy machine.

| Keys | `MSET`, twice | `DEL`, twice | 0.2.0 |
|---|---|---|---|
| 4,000 of 2,040 bytes | 0.6 s, 0.8 s | 0.9 s, 1.0 s | 0.4 s and 0.3 s |
| 4,000 of 4,096 bytes | 1.7 s, `TRYAGAIN` | 1.9 s, 2.2 s | 0.8 s and 1.0 s |
| 8,191 of 2,040 bytes | `TRYAGAIN`, `UNKNOWN` | 2.1 s, `UNKNOWN` | 0.6 s and 0.7 s |

An `MGET` of such keys right behind their `MSET` also got `TRYAGAIN`. With short keys and 16 MiB of values, all succeeded. So did every size, once, on four nodes of 1 GiB.

**Cause.** Not traced. The refusals name the memory for commands, which is 32 MiB on such a node. The rest ran out of their 2.5 s.

**What to do.** Keep the keys of one command under 8 MiB.

**Test.** `TestASmallNodeTakesTheLargestCommands`, which is expected to fail. It did in three runs of three on crowded cores, and may pass on a fast machine.
