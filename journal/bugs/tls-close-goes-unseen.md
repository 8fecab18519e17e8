# Under TLS, a blocked pop outlived its client's close

**Who found it.** An independent test of the core.

**How it showed.** Five workers of `redis.asyncio` waited in `BLPOP`, and were cancelled. Of ten jobs that were pushed 3 s later, five reached nobody, in 3 runs of 3. Without TLS, and with Redis under TLS, all ten stayed.
A `DELRANGE` went on in the same way, and deleted a write that was confirmed after the close.

**Cause.** asyncio sends `close_notify`, and waits 30 s for the answer before it closes the socket. While a command blocks, the reader reads nothing, and only the kernel was asked whether the client had closed.

**Fix.** Under TLS that question also starts a goroutine that reads ahead, up to the 32 KiB behind which a pop is refused anyway. The end of its input is a close. It stops when the reader is back, so a connection whose commands do not wait has none.

| Also weighed | Why not |
|---|---|
| Peek at the record | In TLS 1.3 an alert looks like two bytes of data, and redis-py sends just those after a long value |
| Read without blocking, within the question | TLS may write as it reads, and the question is asked under locks that other connections need |
| Always read on another goroutine | A handover for every command |

**Cost.** Under TLS, a goroutine for each blocked command, and a handover for the command behind it.

**We left a gap, and took it for narrow.** The first question did not wait for its answer, and a write that has waited out a pause asks only once. An independent test had ten such clients time out at a stopped node: all ten writes applied, over later ones.
0.5.0 had refused them [for the pause alone](pause-loses-a-job.md). That write now waits until TLS has asked the socket for more than had arrived. `TestANodeThatWakesRunsNoWriteWhoseClientHasClosedOnlyItsTLS` failed before.

**Test.** `TestNoPopRunsForAClientThatHasClosedOnlyItsTLS`, with TLS 1.2 and 1.3, and with commands behind the pop.
