# A flood can fail a client that has logged in

Status: open.

**Who found it.** [An independent check](../measurements/proofs-of-limits.md) of the argument that closed [the flood from a shared host](flood-from-a-shared-host.md), of which this was a part.

**How it shows.** With `--memory 128MiB`, two of 16 floods closed a Redis connection that a client meant to keep, and many unread Redis gets now and then fail a small command. The errors are true.

**Why no proof covers it.** The flood had one credential and its victims another, so a node can tell them apart. Why connections are closed has not been traced. A guess: they were still guests, since the test opens them as the flood begins.

**Why small commands fail, at 128 MiB.** Connections and their budget may take 48 MiB of a heap that has about 50, and needs 20 for itself. So the collector ran about 80 times a second,
and the node's connection to itself, which all its Redis clients share in order, carried a small read only after seconds. 0.5.0 does the same, in 1 of 6 runs on four cores and in 6 of 7 on crowded ones.

| Tried | Result |
|---|---|
| A node's connection is read on, whatever its clients expect | No better, in three runs |
| A range's first gets are taken to be large | No better, in seven runs. With the row above, one good run of three |
| [The heap's loan](large-writers-starve-a-light-client.md) may reach `--memory`, and not three quarters of it | No `TRYAGAIN` in six runs, and 16 to 28 rounds. One run had a connection closed. Peaks were 118 to 121 MiB. Not kept: that limit was set after a node had passed its memory, and the other tests of memory were not run with it |

**Test.** `TestUnreadRedisGetsFailNoSmallCommand`, which is expected to fail now and then.
