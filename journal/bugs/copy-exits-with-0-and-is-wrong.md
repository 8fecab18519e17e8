# A copy from Redis exited with 0, and collections were wrong

**Who found it.** Independent tests of default settings and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| One worker still popped. The copy lacked 61 and 64 jobs from the middle of the list | It pages by index | Each collection is read under a `WATCH`, and its time to live by the `EXEC` that ends that. One that changes in three readings fails the copy |
| A hash's field with a time to live never expired | Nobody asked | `HPTTL` for each piece, until the server says that it lacks the command. Such a hash is unsupported. `INFO` tells only in Valkey 9, and names no key |
| From Drover's own port an empty stream was missing, and another gave `7-3` out again | The lack of `XINFO` was taken for no last ID | Drover has `XINFO STREAM`, as no other read shows that ID. A stream of a source without it is unsupported |
| From there, `--skip-unsupported` failed on a list of 25 MB | The source refused a piece for its size | The reading begins again in pieces of 1 MiB, and so reaches the copy's own limit |

**A wrong guess:** that the refusal would always be that of 16 MiB. A small node first refuses for its memory.

**Cost.** Three more round trips for each collection, 16 of which are read at once. The source's user needs more commands.

**Tests.** `TestACopyTakesACollectionWholeOrFails`, in which a proxy answers `HPTTL`, and `TestACopyFromDroverKeepsTheLastIDsOfStreams`.
