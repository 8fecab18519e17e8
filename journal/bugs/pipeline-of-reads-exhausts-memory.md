# A pipeline of reads took a node to four times its memory

**Who found it.** Independent tests of the limits, and of access rules.

**How it showed.** Eight connections each pipelined 128 `LRANGE`s of one list of 4 MB, and read the replies at once. A node of 1 GiB took 3,865 MiB.
Twenty idle `BLPOP`s of thousands of keys had another credential's large `SET`s and `GET`s refused for good. Connections with thousands of subscriptions stopped being read, and stayed after their client had left.

**Cause.** Three ways in which what a connection held was not what it was charged for, or was never asked back.

| What | Why | Fix |
|---|---|---|
| The replies of a pack's members | When a pack was sent one by one, its list kept each finished member, and its reply, after the account had been given those bytes back. That loop never waited for room either | A member is dropped with its turn, and each turn waits for room |
| What a connection keeps | The reader waited for the connection to hold less. If it held subscriptions, only reading could have freed them, or seen the close | The reader waits only for bytes that come back by themselves: replies, and the command under way |
| Blocked commands | The sweep closes only clients that stall amid a request | Beyond a connection's allowance they share an eighth of the clients' memory, of which a party may take as much as it leaves (`quota.Share`) |

A connection now has [one command under way](../decisions/one-order-for-a-connection.md), so what it can hold is one pack, one command's work and 32 MiB of replies.
`DBSIZE` went on counting for a client that had left, if another command had come behind it. It now asks the socket.

**Cost.** With 4 GiB, one credential's blocked commands of over 30 keys may wait for about 40,000 keys in all.

**Tests.** `TestEveryCommandAtItsLimitsIsPaidForAndBounded` sends a pipeline of every command, and compares the heap with the account: before its client reads, amid that, and after it has left. A command that it does not list fails it.
It runs on a fake of the cluster, and so sees only the port. `TestCostlyRequests` does the like on real nodes. `TestBlockedCommandsLeaveRoomForOthers` has the pops.
