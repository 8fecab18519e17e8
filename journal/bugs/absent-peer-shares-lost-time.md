# With one node down, one wrong date of three won the median

**Found by** an independent test of default settings, on virtual machines.

**How it showed.** One of three nodes is stopped. Another is suspended for 20 s, has no time daemon, and leads ranges afterwards. A key with `EXAT` in 3 s still had 14 s to live five seconds after that time.
`XADD *` stamped 20 s back, so `XTRIM MINID` of what was over 10 s old removed the new entry. With the third node running, all was right.

**Cause.** `agreeOnDate` carried a silent peer's date forward on this node's clock. That date so lost what this node lost, and the two outvoted the sound one.

**Fix.** A peer's date is moved on by what other peers prove that this node has lost (`liveness/proven.go`). A heartbeat's echo shows the least by which this clock was ahead of its sender's. If a later one arrives with less, the difference was lost, but for the 1% that the sender may have gained.
A heartbeat that was queued during the freeze echoes a time from before it, so it can raise no bound, and no loss counts twice. Each peer's own words have shown some of the total already, and its date gets only the rest.

| Rejected | Why |
|---|---|
| Drop the date of a silent peer | Of two, the earlier counts, and that is the wrong one |
| Move it on by the loss that `losses` has noted | That is the most that may have been lost. A first heartbeat that is seconds late passes for a loss, so with one date ahead, keys would expire early |
| Count only losses that began after the peer's last word | It misses a peer that was stopped during the suspension |

**Cost.** A few additions for each heartbeat. The absent peer's date stays behind by 1% of the freeze, and by up to the age of an echo, about 0.2 s.

**What no rule can tell.** It was seen once in another way: one date was an hour behind, a second node was down, and the third restarted. That one then knows two dates, just as it would if its own were an hour ahead.
The earlier counts, so that no key is early. The manual says that most of the dates that a node has heard must be right.

**Tests.** `TestAnAbsentPeersDateDoesNotShareThisNodesFreeze` failed before. `TestAnAbsentPeersDateIsNeverAhead` draws 200 histories with freezes, pauses, queued heartbeats and a fast peer.
