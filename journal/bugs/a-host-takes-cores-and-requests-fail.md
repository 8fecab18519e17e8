# A busy node whose host takes a third of its cores fails requests until it is relieved

Status: open.

**Found by** [three runs of `full` on 6 cores](../measurements/full-on-six-cores.md), once [relief no longer cascaded](relief-cascades.md). Each failed requests, from 5,864 to 814,440, although most of the latter were a late load machine's.

**How it shows.** A node that leads 1,400 ranges loses 2 cores or more to its host. Its loops are always busy, it falls 300 to 900 ms behind, and its credit for writes falls to 6%. A request that is refused for 10 s fails.

**Cause, as far as it is known.**
- Relief waits for 4 s, and then goes no faster than heirs have room and get warm. One node shed 110 leaders in its first 14 s, in the first seconds of the load, and had shed nearly all after 30 s. Why its heirs took so few was not traced.
- Shedding leaders does not always help. Another node, with 3.5 cores taken, stayed 100 to 1,700 ms behind with none.
- A refused call joins the back of its client's queue, so some are refused again and again while most are served.

**Tried:** charging reads by their CPU time. The node then served its reads and failed writes, so that was removed.

**Test.** `TestNoRequestFailsWhileSlowNodesAreRelieved`, with `-heavy-bugs`. Three simulated nodes have an eighth of their speed for 16 s, and 331 requests fail.
