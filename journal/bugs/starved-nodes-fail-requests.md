# Nodes that are starved of CPU fail requests, although every range has a majority

Status: open.

**Open.**

**How it shows.** At `054a3ef`, eight starved nodes of 80 [failed 560,448 requests](../../docs/performance.md#an-independent-check), and a range took no write for 38 s. That was not run again at that size. In the simulator, a range still takes no write for 5 s if two of its voters get messages faster than they can handle them.

**Cause.** A starved node answers its heartbeats, but all else waits in its queue. A range that needs it waits too.

**What was tried.** [Such a node now loses its leaderships](../decisions/shunning-on-suspicion.md), which helps where the other two voters are well. Nothing else was yet tried.

**Test.** The script `starved_majority_answers_in_time`, which is expected to fail.
