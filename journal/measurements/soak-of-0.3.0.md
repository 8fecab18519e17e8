# A soak for two old sightings

**The question.** Two reports from much older code had no evidence left: [a restarted node that was never heard again](../bugs/node-never-heard-again.md), and [a history that failed its check and was lost](../bugs/two-histories-were-not-cleared.md). Does either show today?

**Method.** `drover-lab chaos --seed 7301 --for 25m` at `6339ee26`, once, on four cores of a busy machine. A run that fails keeps its history.

| | |
|---|---|
| Faults; moves; elections | 186; 6,174; 8,243 |
| Requests answered; not applied; unknown | 2,950,951; 164,875; 35,684 |
| The longest silence of a range with a majority | 3.3 s |
| Checks | All eleven passed, among them that each key's history is linearizable, and that load evens out once faults stop |

Neither showed. That does not explain them, but there is nothing more to look at, so both are closed.
