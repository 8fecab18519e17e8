# A storm of elections ends slowly on nodes that are short of CPU (open)

Status: open.

**How it showed.** 240 nodes with 240,000 ranges were restarted together, on 28 cores that other work shared. It took 100 s until nearly all ranges counted as available. 36 nodes with 96,000 ranges on 4 cores had leaders for two thirds of them after 70 s.
In the larger cluster, a new planner had no whole view after two minutes, while clients were served.

**Cause.** About half of the new leaders stepped down again, so that each range took two elections. Why was not traced.

**Fix, in part.** [Eleven other causes were mended](../decisions/a-planner-that-is-short-of-cpu.md). Those of the planner's view have not been tried at that size. A longer gap between elections did not end it.

**Test.** None: it takes minutes of all cores.

`bench thousand` also misses its limit of 20 dials a second, with 22 to 29 on 40 nodes. On 240 they came at the restart of all, and ended with it.
