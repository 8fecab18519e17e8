# One clock that gained more than 0.05% expired keys early

**How it showed.** An independent review of weakened tests put an old limit back in the simulator. With a leader whose clock gains 1%, and two followers whose clocks are right, a key with 2,000 s was gone after 1,990.

**Cause.** One node's word on elapsed time was believed, less a margin. That was 1% until [receipts](../decisions/receipts.md) cut it to 0.05%, so that a key is at most 0.1% late.
We found the same mistake in two more places. At an election one boot clock is enough, so a fast *follower* aged keys too. And a node that renames a key goes by its own note of the deadline.

**Fix.** Each node ages keys by an *agreed clock:* its own, slowed to the median pace of itself and the nodes that share a range with it (`liveness/agreed.go`). Leaders, ages and renames all go by that.
- A heartbeat already says when it left, and which of ours it had heard. That bounds our lead from both sides. The gain counts as none until the bounds disprove that, and then as the most that they allow (`liveness/gain.go`).
- A peer that is down keeps its last word, unless another has since found a new gain. Then it may be our clock that has changed.
- Nodes that have just started cannot know their gains, and an outage may have been long. So one boot clock gives way to a majority, if they differ by no more than could have gone unseen.

Nothing stored or sent has a new form, so this works as soon as a node restarts. No range wakes for it.

| Considered, and not built | Why not |
|---|---|
| The old margin | Every key would be 1% late |
| A pace for each range, from its own voters | Each change would wake all idle leaders to renew their leases, and renames would need a second mechanism |
| Assume 1% until less is proved | On slow links, keys would be seconds late after each start, with no clock wrong |
| Take 1% off an age that only one boot clock gives | A dead leader and a lagging voter would make keys 6 s late, with no clock wrong |
| Pad each deadline by 1%, up to a limit | It would hide the table below, but changes what replicas apply and what `PTTL` says |

**What is left** is [an open bug](clocks-that-cannot-be-told-apart.md). A gain cannot be told from a delay until it exceeds a round trip. Three trackers, in `TestOneWrongClockDoesNotSetThePace`, gave these totals. They do not grow with a key's life.

| A heartbeat takes up to | Gained as a clock jumps to 1% fast | Lost as it jumps back |
|---|---|---|
| 0.5 ms | 10 ms | 20 ms |
| 10 ms | About 40 ms | About 100 ms |
| 50 ms | About 150 ms | About 320 ms |

- With one of three down, a clock that begins to lose looks like the other's beginning to gain. Keys then go by the slower, by up to 1%.
- A node that hears nobody keeps its last pace. An age that no majority can second is believed.
- The majority is of a node's peers, and not of each range's voters. Those differ only if half of a node's peers are wrong.
- A backup or a restore still counts its own running time by single clocks. That was only read, and not tried.

**Cost.** Some heartbeats ask for an answer at once. That test sends 10% more on links with jitter, and 4% more on quick ones with a clock that gains 1%. A read of a range with deadlines does one more atomic load and a division, which was not timed.

**What went wrong on the way.** The first version asked only while heartbeats seemed late. After a gain of 0.1% had ended, it lost 77 ms in three minutes, since other answers wait for up to 200 ms. It now asks every 2 s while it takes anything off.
It also asked at each first contact, for nothing. That redrew `txn_recovers_from_a_late_vote`, which failed. That script fails 6 of 60 draws without this change too.

**Tests.** The scripts whose names begin with `fast_clock` or `fast_follower`, with four kept bugs, and `slow_follower_makes_no_key_late`. `TestAFastClockExpiresNoKeyEarly` has real nodes, and renames.
