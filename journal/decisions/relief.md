# Relief spares its heirs

**The problem.** At `88259ad7`, 48 cloud machines of 6 cores grew to 80 with 1.9 cores of each idle, and [failed 2.6 million requests](../bugs/relief-cascades.md). This replaces rule 2 of [sitting still](sitting-still.md).
[The manual](../../docs/internals/rules.md#slow-nodes) has the thresholds, and [the runs at full size](../measurements/full-on-six-cores.md) have their own entry.

The old rules tried to bound relief at its source: how fast a weight may fall (the urgency), and how many may (the budget of places). Neither asks where the leaders go.
A node has about eight peers. It had three loops that were busy for under half of the time, so its peers passed for idle, its weight fell in a quarter of a second, and 1,458 leaders were evicted, cold.
A cached read costs about 4 µs and a missed one 70 to 90, and an heir's cache has room for a quarter more than it leads.

## The rules now
1. **Only a stuck node is evicted.** Any other leadership goes to an heir that has room, counting what is on its way, or stays.
2. **A transfer waits until its heir is warm,** and an heir has 16 pending. So the heirs' warming sets the pace. The leader reports that it waits, and the planner expires other transfers after 3 s as before. A repair or an eviction ends the wait.
3. **Warmth is true.** It ends when a replica ceases to lead, and a snapshot no longer counts as warm. Going through rows that are cached already is cheap.
4. **A weight stays near what its node really leads,** and a node that is prompt again keeps what it has left. A relapse doubles the wait before the weight rises.
5. **A late node that copes is left alone** beside peers with queues. It only stops being an heir.
6. **Late reads count** as lateness, and as a lack of room. Peers with under half of a node's replicas set no standard.
7. **A node without room has few ranges moving,** since a move costs every voter. A busy one begins with few.

## In the simulator
`TestReliefOverloadsNoHeir` has 14 unequal nodes, so that copysets are narrow, at three tenths of their CPU. A range that is not cached costs more to read, and three nodes lose most of their speed for 7 s. Each figure is one draw.

| Build | Called slow | Changes of leader | Cold reads | p99, s | Failed |
|---|---|---|---|---|---|
| `88259ad7`, over 35 s | 5; 6 | 98; 120 | 4,354; 3,898 | 4.7; 3.9 | 75; 0 |
| The first form, over 35 s | 3; 3 | 7; 7 | 0; 62 | 0.28; 0.30 | 0 |
| **Now,** over 25 s | 4; 4; 3 | 52; 58; 43 | 67; 154; 0 | 0.30; 0.33; 0.32 | 0 |
| Now, but a sick node is evicted (the kept bug) | 11; 10; 14 | 102; 105; 173 | 2,925; 4,499; 4,208 | 4.8; 11.6; 10.3 | 0; 6,285; 1,047 |

The last row has neither budget nor spared heirs, and is worse than the old rules. So the budget did do something.
The first form of this test allowed only the three victims to be called slow. A weak fourth node is, now and then, and sheds a few warm leaders. The test now bounds cold reads, p99 and failures.

## What was tried, and wrong guesses
| Guess | What showed it wrong | Now |
|---|---|---|
| Every weight can fall by degrees, a quarter of a share ahead of its leaders (the first form) | `TestNoSeverityIsWorseThanBothHealthyAndDead` and the scene `starved`: beside idle peers, writes waited longer than for a dead node | It falls at once beside peers with ample room. The heirs' room and warmth still bound what moves |
| A transfer from a node that is only accused can fail like any other | The same test, with a node stopped for 95%: 76 s of waits, against 53 | Such a leader makes way if its transfer fails, but still waits for warmth |
| Five times the peers' delay is always worth relief | The first run at full size. Hosts took 2.5 to 3.4 cores of seven machines for minutes. They were 40 to 60 ms late with 900 leaders or with none, and kept all their credit. Five to seven nodes were excused at a time, and each relief left the rest uneven | Rule 5 |
| A node that is somewhat late should get no more than an even share | The same run: with some nodes spared, it stayed 6% below the others for good | It takes its part, up to 12% |
| An heir's planned leaders show its load | In the simulator one reached 12 of a share of 7, since those that it was passing on still waited for warmth | Those count until they have left |
| One report of a second's delay shows that a node is stuck | The second run at full size: 785 leaders went to one cold heir | It must last 1.5 s |
| A wait for warmth need only give way after its first second | Seed 1395 of the simulator. The system range changed its leader every second, and each order to repair it met such a wait | A repair ends any |
| While balancing can pass leaders on, heirs need go no more than 3% over their shares | In a model of 30 → 36 nodes, the cluster then never settled | They take up to 12% |
| To reset `done`, and wait for 20 s with a longer expiry in the planner, is enough | An earlier trial. It ended the cliff on one machine, but kept ranges from repairs for 23 s | Rule 2 |

Not built: a budget of leaders a second for each heir, since warming already is one. Nor credit of their own for reads that miss. A client cannot tell which will, so that needs a change of the protocol.

## What it costs
- A restarted node gets its leaders back at the pace of its warming. On a cloud machine that was short of CPU that was 13 a second, and before it was at least 16, cold.
- A node that copes keeps its leaders, so its ranges' writes stay as slow as it is: a mean of 45 ms beside 15 in the first run.
- Nothing bounds how many nodes are called slow but that each is compared with the median of its peers.
- A planner of 0.5.0 takes a transfer that waits for over 3 s for lost, and orders others. No message has changed.

## Tests that changed
| Test | Why |
|---|---|
| `TestOnlyOneOfTwoMildlyLateNodesIsExcused`, the kept bug `weights-have-no-budget`, and six tests of `weights` that counted places | Removed with the budget. `TestReliefOverloadsNoHeir`, `sick-node-is-evicted` and `TestHeirsGetOnlyWhatTheyHaveRoomFor` guard against the cascade |
| Three tests of `weights` that timed a fall | They have the new times. The noisy machines are now busy, or no noise would reach the rule |
| Two tests of the planner in which a slow node loses all its leaders at once | Their node is now stuck |
| `TestASickNodeShedsPartOfItsLeadersAtOnce` | It required that no heir be waited for. It now requires the opposite |
| `successor_warms_first`, `TestThePhasesOfATransfer` | The wait is 30 s, and not 1 |
