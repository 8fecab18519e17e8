# With one node down, one wrong date of three wins the median

Status: open.

**Found by** an independent test of default settings, on virtual machines.

**How it shows.** One of three nodes is stopped. Another is suspended for 20 s, has no time daemon, and leads ranges afterwards. A key with `EXAT` in 3 s still had 14 s to live five seconds after that time.
`XADD *` stamped 20 s back, so `XTRIM MINID` of what was over 10 s old removed the new entry. With the third node running, all was right.
It was seen once in another way: one date was an hour behind, a second node was down, and the third restarted. Keys of 600 s then got 4,200 s on its ranges.

**Cause.** `agreeOnDate` carries a silent peer's date forward on this node's clock. That date so loses what this node loses, and the two outvote the sound one.
A node that restarts has forgotten the absent peer's date, and takes the earlier of two. Either way the date errs early, so keys expire late.

## Why it is open
These were reasoned through, and not built.

| Design | Why not |
|---|---|
| Drop the date of a silent peer | Of two, the earlier counts, and that is the wrong one |
| Move it on by the loss that `losses` has noted | That is the most that may have been lost. A first heartbeat that is seconds late passes for a loss, so with one date ahead, keys would expire early |
| Move it on by the least that a live peer's boot clock proves lost | Likely right. It needs a lower bound on each lead, which survives heartbeats that were queued during the freeze and counts a loss once for all peers. That was too much to add without a full run of the simulator. It does not help after a restart |

**Test.** `TestAnAbsentPeersDateDoesNotShareThisNodesFreeze` shows the first way.
