# Bounds for the whole node

## The problem
Each port limited its own connections, and each connection its own memory. Nothing limited the sum. An independent check showed what that allows:
8,192 unfinished TLS handshakes closed the Redis port, and with 4,096 descriptors made nodes exit. 150 read-only connections that asked for scans and
never read took a 512 MiB node to 2.5 GB. Scans marked `Forward` were answered on the Raft connection, ahead of other ranges' writes.

`TestNoClientExhaustsANode` repeats those, and their obvious variants, on real processes with TLS. Hostile clients connect again whenever they are closed, and five valid
ones keep sending small requests meanwhile. On the old code it took a node to 1,754 MiB, and made one exit.

## The design
Package `quota` has one pool for the node, and an account for each connection of any port. It knows no protocol. It replaced four limits on connections
(for each native lane, for native handshakes, for Redis and for HTTP), the Redis port's own budget, and the native limits on a connection's open calls.

**Never refuse the newcomer.** Whoever fills a limit that refuses has locked the others out. So a new connection evicts one of the largest party: a host and port
before authentication, and a credential after it. Peers are not counted.

**A connection may hold as much as is still free.** This is the dynamic threshold by which switches share packet buffers. One connection gets half of the budget and each of n gets an (n+1)th, with no
constant to choose. The first 32 KiB are outside the budget, so small requests always go on. Counts reach the shared total only in steps of 32 KiB, so small requests seldom touch it.

**Count answers before they exist.** A scan of 20 bytes brings 256 KiB. Each read is therefore charged a forecast, from its connection's latest answers. A forecast only slows reading;
only real bytes get anything refused. Had they shared one counter, a thousand new connections with one small read each would have looked like a full node.

**Those who stall pay.** While three quarters of the budget is held, a connection that keeps the node waiting for a second is closed. A node that is itself slow closes nobody.

**Answers to forwarded reads have a lane of their own** between nodes, whose queue is a 64th of `--memory`. Refusing large forwarded reads would have been simpler, but a client that cannot
reach the leader could then not read its large values.

Not chosen: a queue of waiters for memory. A thousand half-sent requests would stand ahead of each valid one for 16 s (an estimate: 64 fit, and each takes a second to expose).
Waiters poll instead, and give up after 2 s, so releasing bytes takes no lock.

## Before and after
Three nodes with `--memory 512MiB` and two cores each, holding 150 MiB of rows, under 10 s of each abuse. The limit is 640 MiB. Loading the rows alone took the leader to about 365 MiB before,
and to about 405 in the last runs, which include other changes. The machine was very busy (load 17 to 50 on 32 cores) and the valid clients share a process with the hostile ones, so times are rough.
Each figure is one run.

| Abuse | Clients | Peak before, MiB | Peak after, MiB | Slowest write to another range before, ms | After, ms | Valid clients before |
|---|---|---|---|---|---|---|
| Unfinished handshakes, Redis | 8,192 | 405 | 405 | 521 | 297 | 271 of 275 new Redis connections failed |
| Unfinished handshakes, native | 8,192 | 624 | 408 | 201 | 202 | No new native connection worked |
| Unfinished handshakes, HTTP | 8,192 | 372 | 404 | 380 | 114 | 1 of 7 HTTP requests failed |
| Idle connections, native | 4,000 | 386 | 406 | 2,441 | 277 | 2 Redis writes ended as unknown |
| Idle connections, Redis | 4,000 | 365 | 405 | 468 | 205 | 277 of 280 new Redis connections failed |
| Unread scans, native | 150 | **1,754** | 418 | 34 | 30 | No Redis client was served |
| Unread scans, forwarded | 150 | **786** | 413 | 117 | 44 | Slow, up to 2.9 s |
| Unread scans, Redis | 150 | 371 | 409 | 71 | 5 | All served |
| Unread gets of 1 MiB, native | 1,000 | 441 | 438 | 2,464 | 67 | No Redis client was served |
| Unread gets of 1 MiB, forwarded | 150 | **742** | 419 | 1,908 | 50 | No Redis client was served |
| Unread gets of 1 MiB, Redis | 1,000 | 502 | 416 | 304 | 42 | No Redis or new native client was served |
| Half-sent requests of 1 MiB, native | 1,000 | **1,346** | 412 | 501 | 41 | Slow, up to 3.9 s |
| Half-sent commands of 1 MiB, Redis | 1,000 | 400 | 424 | 446 | 57 | All served |
| Unfinished HTTP headers | 4,000 | 372 | 458 | 855 | 146 | 1 of 5 HTTP requests failed |
| Unread HTTP answers | 1,000 | 364 | 404 | 244 | 44 | 3 of 11 HTTP requests failed |

After the change no valid request failed in these runs, though a new connection took up to 3 s. The runs after it had 4,096 descriptors, and those before 20,000, except for the scans.
The gets before were sent in larger batches. The check's refusals under unread Redis scans did not reproduce; they did with gets.

With `--memory 4GiB`, 8,192 handshakes on the Redis port failed 237 of 252 new connections before, and with 4,096 descriptors a node exited. Afterwards none failed in either case.
A few runs came before the last fixes. With 500 MiB of rows, the worst of four abuses peaked at 454 MiB, and one write took 979 ms under the handshakes.
With `--reads quorum` the worst of three peaked at 481, and with `--memory 256MiB` at 306 of the 320 allowed.

    go test ./internal/e2e -run TestNoClientExhaustsANode -v -timeout 0 -abuse 10s    # also -memory, -descriptors, -data

**The cost.** In three alternating runs of the Redis port's microbenchmark, a command took 1.36 to 1.52 µs of CPU before and 1.44 to 1.61 after. A native round trip took 10.0 to 11.0 µs and 10.5 to 12.1.
So it may be 5 to 10% of those paths alone. On real nodes, one run each of small puts, gets and Redis gets differed by +4%, +3% and −5%, which is within the noise. `grow` was not measured.

## What went wrong on the way
- **Evicting the oldest handshake was not enough.** Under a flood that reconnects, a thousand handshakes were runnable at once. Valid ones waited behind them, became the oldest and were evicted,
  and a write to another range took 1.3 s. A recorded ClientHello is free to send and costs a signature to answer. Handshakes now take turns, a guest's time runs only from its answer, and that time went from 250 to 500 ms.
- **Memory was bounded while the node drowned.** With 1,000 connections asking for 1 MiB values, it read each value only to drop it. New connections waited 9 s, and a node reported that a range had no majority.
  Now a connection whose answer was dropped is slowed, and while memory is short, large reads get half of the cores.
- **That hurt small reads through the Redis port,** which then queued behind the large ones: 2 to 6 failed in each of three runs with 1,000 hostile connections. None did in the one run since small
  values in memory are served at once. A small value that is cold, or led by another node, can still wait behind large ones of its range.
- **The first attack was too eager.** It sent 500 scans at a time, and the old code peaked at only 392 MiB, probably because most were refused. Fifty at a time, with a small receive buffer, gave the 1,754.
- **Forwarded reads took a 128 MiB node to 267.** Their memory is on the leader, where no account sees it. The lane's queue was 32 MiB and each job read 4 MiB; now it peaks at 137.
- **Forwarded scans once held a write for 959 ms,** and three repeats gave 106 to 156. The cause was not found, and the disk was shared. With the smaller queue and jobs it was 44 and 232 ms, and 257 on 128 MiB nodes.

## What a second check found
These runs had three nodes with `--memory 256MiB`, whose limit is 320, on a busy machine.

**Values that had been dropped stayed in memory.** 200 Redis connections each sent 20 MGETs of thirty 1 MiB values and read nothing. A node peaked at 344 and 339 MiB in two of three runs.
We suspected the transport's copies, the row cache and the log, but the cause was one field. A `chain.Command` kept the response that it had lent to its owner, and an MGET's commands live until the last is answered.
So an MGET held every value, also those that its account had refused. A command now hands its value over, and a read that has failed asks for no more. Five runs then peaked at 120 to 162 MiB.

**Small writes still failed under that flood,** all of them in two of two runs. The router judges a read by its range's average, which was small. By our reading it sent about 2,000 large reads down the connection that
carries small requests to the leader, and writes waited behind them. While memory is short, the Redis port now passes on its connection's own forecast for the further keys of a read. None of 48 writes failed in three runs.
It does not always pass it on, because a new connection expects 256 KiB, and clients that connect for each small MGET would then queue for no reason.
In another run, puts of 1 MiB filled the loop's inbox and got a small write refused. Small and large calls now each have the inbox's limit to themselves.

**A newcomer could be evicted before its first command.** Without credentials a connection became a client when it was accepted, and so the idlest one if 512 others came before its first bytes did.
It now stays a guest, with a guest's half second, until it sends something. Connections that send nothing therefore no longer evict clients either.

**The kernel's queue overflows under 8,192 unfinished handshakes, and we did not fix that.** We guessed that accepting and evicting were slow. On a node of two cores with `--memory 512MiB`, the loop took 5,000 connections a second,
spent 7% of its time closing those that it evicted, and 82% waiting for a guest's time to run out. Each row is one run of 10 s, in which no valid client failed.

| Guest's time | `net.core.somaxconn` | Overflows of the queue | Slowest new native client |
|---|---|---|---|
| 500 ms | 4,096 | 37,432 | 2.6 s |
| 100 ms | 4,096 | 38,011 | 1.6 s |
| 500 ms | 16,384 | 0 | 2.0 s |

With 100 ms the node took only about 5,300 a second, probably because handshakes take turns, and a client 100 ms away could never finish. The flood reconnects at once and the node has 1,280 places, so the other 6,900 connections
wait in the kernel unless the node drops them faster than they come. It could do that only without answering them, valid ones included. The remedy is a longer queue, or a firewall. `.ci/run` runs only the short form, whose 600 clients fit in the queue.

Later the long form did fail: a new Go client could not connect in its 4 s. The kernel drops most first packets during such a flood, and TCP repeats one only after a second, so the client had eight tries.
It now starts another connection every 250 ms until one is made. In five pairs of runs, the slowest new client took 2.2, 4.3 (failed), 2.6, 1.8 and 3.5 s before, and 1.8, 2.0, 1.6, 2.5 and 1.6 s after.
That only improves its odds. A larger flood still needs a firewall.

**Half-sent requests locked new clients out of a node under the race detector, on busy cores.** We suspected the new admission control, but `9cba9e0`, from before it, failed in the same way. Each hostile connection
made the node allocate 1.5 MiB for a frame that it then dropped, and the detector makes fresh memory dear: page faults took 64% of the nodes' CPU. The queue of new connections then took longer than the 4 s for which a client dials.
A large frame now arrives in borrowed pieces, and is allocated only once it is whole. Page faults then took 27%. On cores with five times too much to do, a new client still took 3 to 4 s.

## Passwords
Certificates and passwords were reloaded together, so a broken certificate or one bad line kept every old password valid. They now reload apart. Old certificates are still kept, since a node without
any is cut off, but only the passwords that can be read count. A Redis connection asks again once a second while it sends commands; HTTP already asked with each request.

## Not done
- CPU is not shared out among clients. That belongs to admission control.
- At `--memory 128MiB`, two floods peaked at 149 to 165 MiB, where 160 is the limit, and one kept a new native client out for over 4 s.
- Accepting waits while every guest is young, so a flood slows new connections from other hosts too, peers' among them. One that overflows the kernel's backlog needs a firewall.
- Memory counts as short only once three quarters of the budget is promised. With a large `--memory`, MGETs of large values in a range of small ones can still delay the Redis port's small requests to another node. That was not measured.
- A new connection expects 64 KiB for each read. If hundreds of its first reads wait for a range without a leader, its other requests wait with them, for up to half a second.
- Replicas that a client creates by writing, and their memory, are not part of this budget.
