# A wrong clock still moves deadlines while the other nodes cannot show that it is wrong

**The second case is closed as a limit.** An independent attack left its proof standing. The proof of the first fell, and that became [a bug of its own](sudden-gain-expires-keys-early.md), which is fixed.

**Who found it.** We did, in designing [the agreed clock](fast-clock-expires-keys-early.md). Scripts show it. It was not tried on real nodes.

| How it shows | The history that looks the same |
|---|---|
| A leader's clock begins to gain 1%. Keys are early by up to about 10 ms and three round trips, each time | No clock is wrong. Heartbeats take ever longer one way, and ever less the other |
| One of three nodes is down, and then a follower's clock begins to lose 1%. Keys are 1% late | The leader's clock has begun to gain 1% |

**Why it was left.** In the second case any rule is late in one history or early in the other. We chose late. Before the agreed clock, the keys were on time here and early there, so this lateness is that fix's price.
A clock that loses over 3% is known to be the wrong one, and makes nothing late.

The first case could be hidden by adding 1% to each time to live, up to some limit. That was not built: it changes what replicas apply and what `PTTL` says, and no limit under a second covers the slowest links that are allowed.
A gain also goes unseen for as long as its node hears nobody. [Backups and restores](fast-clock-ages-keys-in-a-backup.md) are mended.

**Test.** `slow_clock_beside_a_dead_voter_costs_1_percent_at_most`. The bound is 1% also for a clock that loses up to 3%, since a leader takes off no more than it could have gained.
