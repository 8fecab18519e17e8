# Failures that were seen once beside other work, and two lenient tests

None of these showed a lost write or a wrong answer. The output of the runs is gone, so each verdict is from reading.

## Four jobs of one `.ci/run`
At `c2fde2ff`, testers shared the machine, and syncs took up to a second. Five jobs failed, and the same code passed all 428 on a quiet machine. One was [a real bug](sweep-takes-a-lone-nodes-token.md).

| Job | What it needs of the machine | Verdict |
|---|---|---|
| `TestTransactionsWithLongRepliesAreServedOrRefused` | It allows no `UNKNOWN`, which any write gets that is still in flight after 2.5 s | It logged a shortage of CPU. Probably [overload that ends writes as unknown](overload-ends-redis-writes-unknown.md) |
| `TestAbandonedSessionsStayWithinMemory` | In 8 s the node must take 1 MiB of sessions, stay within 160 MiB, and then serve a put | It logged the same. If memory failed it, that is [the starved small node](starved-small-node-passes-its-memory.md) |
| `race/server/resp` | Its real nodes run several times slower under the race detector | It logged the same. Which test failed was not recorded |
| `TestADamagedNodeOnAFullDiskComesBack` | It pauses one node and reads. Two of its three nodes use the shared disk | Not traced. An election among [slow disks](late-voter-needs-over-five-seconds.md) would explain it |

The three end-to-end tests then passed twice each, on four cores that other clusters shared. That traces nothing.

## One stop for lack of room
It is the one under "What else was seen" in [the log's spare file](log-spare-takes-the-last-room.md): another program had left a node 22 MiB, and its log took 24 within 0.2 s.
A write that fails is never acknowledged, and the node starts again by itself once there is room (`outlastShortage`), as it did. No design can write to a disk that something else has filled, so this is a limit and no open bug.

## Two tests that allow too much
| Test | Lets pass | Why it stays so |
|---|---|---|
| `TestCostlyRequests` | Any number of `UNKNOWN`s, which it only logs. It judges memory, and that another range goes on answering | Two open bugs give them: [overload](overload-ends-redis-writes-unknown.md) and [long replies](long-replies-end-transactions-unknown.md). Each has a strict test that is expected to fail. To mark this one so too would stop it from guarding memory |
| `overload-large-values` | A gap of up to 25 s, as [an expected failure](light-client-waits-among-large-writers.md), in an overload of 10 s | The gap was 20.3 s on shared cores, and 1.3 to 2.1 s on cores of its own. So a range that is silent throughout is reported as that bug, and does not fail the run. Read the gap in each report |

The verdict on both is that they are too lenient. Each allowance should go with the bug that needs it.
