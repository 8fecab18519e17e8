# A lost zone is waited for, and a growth goes on beside it

## The problem
A zone that was lost while 6 nodes grew to 9 stopped the growth until `dead-after`. Then the planner rebuilt the zone inside the other two, and moved it all back on its return: 2.78 times the least moves.
The rebuild makes no range outlive a further zone, and in the reference case it copies 18 TB.

## The design
- A zone is lost while it has two nodes or more to wait for, and none can replicate. Its nodes then die after `zone-dead-after`. The default is 12 times `dead-after`, so that one setting scales both.
- Once one node is back, the others have all of `dead-after`. Otherwise the first machine to boot would have the rest declared dead.
- A range may move for balance if its only missing voter is in a lost zone. Its move inside that zone stays reserved, so that copysets stay whole.
- Before a range of over 16 MiB moves to even out replicas, its voter in the target's zone is made its leader, and so sends the copy. To have a follower send it would need no change of leader, but a new exchange between the two, and was not built.

## Measurements
| | Before | After |
|---|---|---|
| `bench zones`: moves ÷ the least; failed requests | 2.78; 0 | 1.07; 0, in one run at 0.08 of the size with `dead-after` at 20 s. The excess is the 48 moves that were under way to the lost zone |
| The model, 48 → 81: moves ÷ the least, without the abandoned | | 1.00 |

## Costs
- Ranges have no voter to spare for up to an hour, where it was five minutes. A second failure stops them, and loses nothing. A range in the middle of a move also needs its target for a moment.
- Keeping copies inside their zones took 2,096 changes of leader for 900 moves in the model. Drains, repairs and single swaps still copy from the leader.
- A zone of one node gets no longer wait.
