# Commands that were refused behind a failure took all of a node's cores

**Who found it.** `.ci/slow`, in `TestNoClientExhaustsANode/many_unread_Redis_gets`. No release had it.

**How it showed.** 1,000 Redis connections each send 1,000 `GET`s of 1 MiB a second, and never read. Another client's small commands took seconds, and got `TRYAGAIN`. Even `PING` took 4.7 s.
The table has the rounds of six commands that a kept connection got through in 10 s, with `--memory 512MiB`, on four cores.

| Program | Rounds | The flood's `TRYAGAIN`s |
|---|---|---|
| 0.5.0 | 120 to 155, in five runs | 3,100 |
| Before | 0 to 14, in five | 6.2 million |
| No packs behind a failure | 0 to 9, in three | 4.7 to 5.7 million |
| That, and each refusal renews the wait for room | 1 to 3, in three | 4.2 to 4.7 million |
| **That, and slots** | 111 to 138, in three | 1.4 to 1.9 million |

**Cause.** In 0.5.0 each of the flood's values was read and dropped, and its connection then waited for room. Now [all that follows a failure is refused](../decisions/one-order-for-a-connection.md), which waits for nothing.
So a thousand readers were always runnable, and each step of another client's command waited behind them all. They took three quarters of the node's CPU, much of it to build each command again for a pack that was then refused.

**Fix.** Behind a failure nothing is packed, and a reader needs a slot for the commands that it has already read. There is one for every four cores, as for handshakes. A reader gives it up before any wait.

**Cost.** When many pipelines fail at once, their further errors come at the rate of a quarter of the cores. The first command after the errors is sent alone.

**What is left.** One of those three runs still gave a new connection `TRYAGAIN`, as one of five did with 0.5.0. That is [the open bug](flood-fails-a-logged-in-client.md).

**Test.** `TestOnlyRefusalsBehindAFailureNeedASlot`.
