# A node that was down and held nothing stayed suspect while planners kept changing

**How it showed.** In the simulator, with a new planner every 1.7 s, two crashed nodes were still suspect long after `dead-after`.

**Cause.** A node that holds nothing has no peers to speak against it. So only a planner that lasted 2 s could begin or end its countdown.

**Fix.** Such a node counts as missing once a planner has gone a second without its first report. That is as soon as a planner gives a status at all.

**Test.** The script `empty_node_delays_no_verdict`.
