# A storm of elections ends slowly on nodes that are short of CPU (open)

Status: open.

**How it showed.** 240 nodes with 240,000 ranges were restarted together, on 28 cores that other work shared. It took 100 s until nearly all ranges counted as available. 36 nodes with 96,000 ranges on 4 cores had leaders for two thirds of them after 70 s.
In the larger cluster, a new planner had no whole view after two minutes, while clients were served.

**Cause.** About half of the new leaders stepped down again, so that each range took two elections. Why was not traced.

**Fix, in part.** [Eleven other causes were mended](../decisions/a-planner-that-is-short-of-cpu.md). Those of the planner's view have not been tried at that size. A longer gap between elections did not end it.

**In the simulator,** three nodes with 91 ranges are killed and started together, on processors that are slowed so that each range stands for thousands. There were two draws of each:

| Speed | Elections | Until every range is led and level |
|---|---|---|
| 1 to 0.15 | 91, 91 | 2.8 to 3.8 s |
| 0.1 | 93, 91 | 5.8 s, 4.5 s |
| 0.07 | 92, 143 | 9.0 s, 8.3 s |
| 0.05 | 104, 342 | 15 s, 27 s |
| 0.03 | 1,705, 1,826 | Not within 3 minutes |

A simulated node answers nothing until its round is paid for, whereas a real one sends and receives within a long turn. So it may collapse sooner than a real one.

**Test.** `TestRangesThatRestartTogetherElectOnlyOnce`, which is expected to fail.

`bench thousand` also misses its limit of 20 dials a second, with 22 to 29 on 40 nodes. On 240 they came at the restart of all, and ended with it.
