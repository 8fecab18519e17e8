# SIGTERM dropped the replies to commands that it had applied

**How it showed.** An independent tester had a consumer keep a window of `GETDEL`s of 100 KB values in flight, and work a while on each value. A plain stop of its node lost one or two values in 5 of 8 runs with a window of 8, and about a hundred each time with a window of 200.

**Cause.** A Redis connection was closed 200 ms after its last reply had reached the kernel. The client's next command drew a reset, which threw away what had not been delivered. And 2.7 s into the stop every connection was closed, even if its client was steadily taking replies.
A client that reads nothing until it has sent its whole pipeline never got that far, since the node had stopped reading.

**Fix.** Once a connection takes no more commands, its input is read and discarded. It stays open until its client hangs up, or has acknowledged all replies. A stop still starts no command after 2.7 s, but lets clients take their replies until 8 s after the signal.

**Cost.** A client that leaves replies unread holds up a stop for 8 s, where it was 2.7 s. Idle clients add nothing.

**Limits.** A node must exit, so a client that needs longer still loses the rest: one that needed 40 s lost 149 values of 230. So does one that drops the replies it has received when a later write fails. Only Linux is asked what it has yet to deliver.

**Test.** `TestShutdownWaitsForASlowReader`, `TestShutdownLetsAClientFinishSendingItsPipeline` and `TestShutdownLeavesAClientThatNeverReads`. The tester's two cases then lost nothing, in 4 and 2 runs.

Another independent tester reran both, and tried 15 MB of replies with and without TLS: a slow reader, one that had closed its sending side, one that flooded for 4 s first, and `QUIT` or a protocol error in place of the stop.
None lost a value. With a client that never read, the node exited after 8.1 s. `TestShutdownWaitsForASlowReader` fails with the waits undone.
