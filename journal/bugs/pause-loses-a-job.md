# A pause of two seconds lost a confirmed Sidekiq job

**Who found it.** An independent test of real job queues.

**How it showed.** Sidekiq's node got SIGSTOP for 2 s. One scheduled job never ran, and was nowhere in the store, in 3 runs of 4 with 31 pauses. Redis lost none in 30.

**Cause.** Sidekiq pops a job off its schedule, and then pushes it on a queue. After a pause of 1.25 s [the node refused every write that had waited](paused-node-runs-an-old-write.md), since its client might have given up.
This one had not, and Sidekiq sends nothing again after an error.

**Fix.** A client has given up if it has closed its connection. The length of the pause no longer stands in for that.

| Also weighed | Why not |
|---|---|
| Refuse as before, after a pause of 5 s | Celery has no timeout, and writes a popped job to `unacked` in the same way. It would move the loss, not end it |
| Go only by the close | A close cannot arrive while the socket is full. So a pipeline of which 32 KiB had arrived is still refused after 1.25 s, until the reader has caught up and can tell. One long command is judged at its end, and is served |
| Send something, so that a closed socket answers with a reset | The protocol has nothing to send but the first command's reply |

**Cost.** A client that times out and keeps its connection, as ioredis does with `commandTimeout`, can now have its write applied after a pause of any length. Before, that took a pause of under 1.25 s.
The manual has always said that a command without a reply may apply later. The two cases send the same bytes, so one of them must lose, and only one can help itself, by closing.

**What is left.** A client that waits out a long pause with a pipeline of 32 KiB or more gets `TRYAGAIN`.

**Tests.** `TestNoPauseRefusesAClientThatStillWaits` and `TestALongValueThatEndsAfterAPauseIsRefusedOnlyIfItsClientHasGone` failed before.
The tests that demanded the refusal on an open connection, in `pause_test.go`, `paused_front_linux_test.go` and the scenario `redis-paused-node`, now demand that it is served, and that a closed one is not.
