# Noticing a dead snapshot stream

**The problem.** Until a transfer ends, its receiver applies nothing and takes no other snapshot, and a majority may need
that receiver. A stream bore 15 s of silence, and a range must answer in 5. Seed by seed, five shortcuts had been added:
a watch on the other node's beats, another on their epoch, a sender's next offer, and hang-up messages from each end,
repeated for 3 s. The simulator had its own copy of the watch. Seed 1009588 then got past all five: the sender's disk had
stopped, but it had nothing to sync, so its beats said that it was well.

**Now there is one rule** (`6126481`): each end hangs up after 1.5 s without a byte from the other. An end that is only held
up says "wait" every 250 ms. The store knows nothing of it. That took out 257 lines of shipped code and put in 162.

- A sender says nothing while it waits for its own disk, since another replica may have one that works.
- A receiver does say "wait" for its disk, for up to 15 s. Nobody else can stand in for it, and an ingest can be slow.
- The sender reads on a goroutine of its own. Otherwise a write into a full socket would need a deadline, and a short one
  would end streams whose receiver is only slow.
- Silence is timed between bytes, not frames, and the sender no longer waits for its loop to report progress. So neither a
  slow link nor a busy loop ends a stream.
- 1.5 s is as long as the old watch took (a 1.2 s promise and a look), and outlasts a VM's stall of 1 s.

We had written that ending on short silence "is not the fix, since a sender that waits for its own budget or disk hears
nothing either". That was true only because the receiver did not speak then.

**The price.** A cut or a stall of the sender's disk that lasts 1.5 s now ends a stream, which starts again from its first
byte; so would a scan that steps over deleted keys for that long. Neither has been measured on real machines.

The simulator still has a stand-in, since the real streams are goroutines. It takes its three durations from `transfer`, so
the deliberate bug `silent-snapshot-awaited`, which changes the shipped one, fails its scripts. The shipped code has its
own tests, on a fake clock.
