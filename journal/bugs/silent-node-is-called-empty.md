# A drained node was called empty while it led a range

**How it showed.** Seed 2725 of the simulator: a node that the planner could not hear gained a replica, and was drained. It was called removed, and so safe to switch off, although it voted and led.

**Cause.** For a silent node the planner goes by the reports of the ranges' leaders. The last leader that it knew of had reported, but only to say that it led no more. That is no news of the range's replicas, and the range was still within the grace for a change of leader.

**Fix.** The node is not empty until every range that was then between leaders has been heard from again.

**Test.** The script `drain_awaits_new_leader`.
