# A flood can fail a client that has logged in

Status: open.

**Who found it.** [An independent check](../measurements/proofs-of-limits.md) of the argument that closed [the flood from a shared host](flood-from-a-shared-host.md), of which this was a part.

**How it shows.** With `--memory 128MiB`, two of 16 floods closed a Redis connection that a client meant to keep, and many unread Redis gets now and then fail a small command. The errors are true.

**Why no proof covers it.** The flood had one credential and its victims another, so a node can tell them apart. The cause has not been traced. A guess: those connections were still guests when they were closed, since the test opens them as the flood begins.

**Test.** `TestUnreadRedisGetsFailNoSmallCommand`, which is expected to fail now and then.
