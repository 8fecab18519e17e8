# A node holds a lease on its grants

**Problem.** A node judges a limited credential by its own copy of the member list, so one that [missed a withdrawal](../bugs/withdrawn-grant-still-works.md) went on serving.
But no user's request may depend on the system range.

| Option | Why not, or what it costs |
|---|---|
| Read the system range for each request, as `FLUSHDB` does | A round trip for each, all to one node |
| Take each reply to a report as a lease | A planner that has been replaced, or has just woken, still replies. Most nodes of a large cluster get their list from a relay. And every limited client would stop with the system range |
| A lease from most of all members | A thousand nodes would each call five hundred |
| A lease from most of a few members only | The loss of the zone that has most of them would stop every limited client of a sound cluster |
| **A lease from the planner, or else from most of a few members** | Chosen |

None of the others was built.

**The design.** A lease lasts 10 s from when it was asked for, and is renewed every 2 s while the cluster has certificates and grants. The planner gives it after a read of the system range,
which serves all who ask within 250 ms. Failing that, a node greets the 15 oldest members, its witnesses, and takes a lease if most have no later list. Nodes of 0.5.0 answer that too.
Without a lease, the Go client is told to try again, and a Redis command waits for up to 1.25 s, and then gets `TRYAGAIN`.

`drover grant` returns at once if every member has answered. Otherwise it keeps calling the rest until their leases have ended, counted from when most witnesses had the list, and names them.
If most witnesses stay silent they could renew each other's, so the command fails, and says that. It does not wait for dead nodes, or one that was never drained would cost every grant 10 s.

**Cost.** A grant takes about 11 s while a node is down and not yet dead. Each node makes one more call to the planner in 2 s. A node that reaches neither the planner nor most
witnesses serves no limited credential, even for a range that has its majority, and closes such a subscriber at its next message. A request pays one reading of the clock.

**What it does not prove.** A witness that crashes before it has saved the list comes back with the old one. Nodes whose list is from before the cluster grew count the witnesses of that list.
Either matters only to a group that has no planner and is most of those witnesses. A dead node may hold a lease if it was heard within 10 s. The command names all of these.
