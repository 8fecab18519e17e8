# Nodes that are starved of CPU fail requests, although every range has a majority

Status: open.

**Open.**

**How it shows.** At `054a3ef`, eight starved nodes of 80 [failed 560,448 requests](../measurements/performance-before-0.3.0.md#an-independent-check), and a range took no write for 38 s. That was not run again at that size. In the simulator, a range still takes no write for 5 s if two of its voters get messages faster than they can handle them.

**Cause.** A starved node answers its heartbeats, but all else waits in its queue. A range that needs it waits too.

**What was tried.** [Such a node now loses its leaderships](../decisions/shunning-on-suspicion.md), which helps where the other two voters are well. [Followers' credit](../decisions/followers-grant-credit.md) does not end it: that counts bytes, and the script's nodes are short of messages, of which they handle 20 a second.
In its first second each gets about 50 appends or acknowledgements and as many probes and answers, which is 5 s of work. We then had a leader gather writes into fewer entries while its oldest was over 100 ms old, and probes back off with the wait.
Appends fell to 14 in that second, and the follower's queue to about 1 s, but the leader's stayed at 4 s. Five other scripts failed, so neither was kept.

**Elections.** If a needed node stops for 700 ms at a time, a dead leader's range is silent for up to 5.9 s in the simulator. [Most of its extra waiting is gone](slack-outlasts-its-reason.md), and each step still waits for a stop.
While its threads wait long for a core, a node also adds that wait to its timeouts, up to 10 s. Without that, storms of elections do not end.

**Test.** The script `starved_majority_answers_in_time` and `TestNodesThatAreAllVeryStarvedReplaceADeadLeaderInTime`, which are expected to fail.
