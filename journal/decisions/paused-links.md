# Links that pause

**The problem.** The [full run](../measurements/full-size.md) had six stalls of 1.3 to 1.8 s without any fault, and nodes answered `unknown` 4,338 times.

## What the network does
On 14 cloud VMs, each sent every other a UDP datagram 25 times a second, for 27 minutes, mostly under load. 153 times, a link was silent for over
450 ms: 92 for 0.5 s, 32 for 1.0 and two for 1.5. The longest was 1.51 s. **The datagrams were held, not lost:** of 489 gaps, one had a number missing.
In 138 of the 153, another link of one of the same machines fell silent with it. So a leader can lose both followers at once.

**The wrong guess** was TCP's back-off. Its retransmissions only queue behind what is held, so a lower minimum cannot help, and was not tried.

## What we add to it
A patch held one node's messages to or from its peers, every 3 s, under load. A pause of 1 s stalled some range for 1.0 to 1.2 s. A longer one outlasts
the [promise](liveness.md) of 1.2 s, and the stall ends with an election. Logs of those showed two turns to stand, of 200 ms each, that went to waste:

1. A leader that hears nobody steps down. The others still hear it, and in a third of its ranges waited for it to stand first.
   Now a node whose beats do not make the round trip has no turn.
2. The first to stand had the shorter log, and the other waited for its own turn all the same. Now it stands at once.

| Longest stall, ms: the median (and the worst) of 10 pauses | Before | Now |
|---|---|---|
| A node hears no peer for 1.5 s | 1,545 (1,632) | 1,403 (1,758) |
| Both ways, for 1.5 s | 1,343 (1,592) | 1,346 (1,635) |
| It hears a third of its peers, for 2 s | 1,500 (2,098) | 1,380 (1,809) |

**The usual stall is 0.1 s shorter, and the worst is not shown to be.** The network's own pauses went on meanwhile, and may explain those; they were not traced.
An earlier run of six or seven each, with the first option below as well, had worsts of 1,678, 1,495 and 1,657 before, and 1,512, 1,490 and 1,474 after.
More slack would take a shorter promise, and then every pause of 1 s would cause elections.

Not kept:
- Asking for a prompt answer to beats once one is overdue. After a pause of 1 s the stall was 1,080 ms, against 1,064.
- Standing back after granting a pre-vote. A script showed that votes split only when the two requests cross, which that cannot prevent.

## The `unknown`s
Most came from nodes that refused nothing as unavailable at the time, and so had probably not lost their followers. A client that hears nothing for 300 ms
sends its writes again by another node. When the held copies arrive their sessions have moved on, which is answered `unknown`, to a client that no
longer listens. That is read from the code and the counters, not traced. The rest came with the long stalls, from leaders that stepped down.
