# An independent check

## What it was
Our own tests share our assumptions. So someone who saw only the requirements, the docs and the binary listed what they promise,
recorded every request and answer while nodes failed, and checked the record against each promise.

About 1.9 million operations went through both doors, in four runs: at 505e7e4, at 47f0fe1, and two at 44b56d6. The faults
came during splits and moves: kills, 30 s pauses, full, one-way and partial partitions, more than 50 power losses, and
wiped, old, cloned, corrupt and full disks. It did not cover TLS, clock drift, added network delay or scale.

## What held
No acknowledged write was lost, and no answer was wrong. In three runs, the longest wait while a range had a majority was
2.1 s, against the 5 s promised.

The other run, at 44b56d6, missed that bound: 625 probes were late, one taking 20 s, and two of its five
scenarios did not finish. Everything stalled for 105 s, the check's own harness included, exactly while a benchmark on the
same machine was wrongly run at real-time priority. The three scenarios that finished lost nothing and answered nothing
wrongly. The next run, of the same commit and seed, waited 2.1 s at worst.

## What broke
**A refusal came back as `UNKNOWN`.** Of about 1,250 requests a run sent to ranges without a majority, 11 to 50 got
`UNKNOWN` in place of `TRYAGAIN`. The router kept resending a refused write, and the deadline sometimes found an attempt
in flight. Since 5142635, a write that has only been refused ends instead, if its backoff ends within 100 ms of its
deadline. With two of three nodes killed, 5 of 400 `SET`s got `UNKNOWN` before, and 0 of 1,200 after. An attempt that a
node holds until the deadline is still `UNKNOWN`, as it must be.
Test: `TestRefusedWriteIsNotResentAtTheLastMoment`.

**A node that had not joined, or was rejoining, held Redis commands without limit.** It bound the port at once but read it
only when its store was open, so the kernel accepted connections and kept their commands. One `SET` was applied after
`init`, although its client had gone. Since 8a02d18 the door is served from the start, and says `TRYAGAIN` and why until
there is a store. Binding late was the other way, but a port in use would then show only after joining, and joining
announces the port.
Test: `TestANodeThatHasNotJoinedRefusesRedisCommands`.

Both fixes were checked with the check's own reproductions. The four runs above came before them.

## Repeated at bd97c65
An independent check ran the same five scenarios once more, unchanged, with seed 3: 602,972 operations. **24 of its 25
checks passed, and one failed.** Every required promise that it checks held. All 150,428 acknowledged write-once keys
were found, and no answer was wrong. The worst of 33,897 probes waited 2.2 s. All 1,337 requests to ranges without a
majority were refused as retryable, and the slowest Redis answer with spoiled disks took 2.5 s.

**Failed: a rolling restart showed a client an error.** [Operating](../../docs/operating.md) says that with SIGTERM "clients
see no errors". Over three restarts, one Redis `GET`, sent about 50 ms after its node was started again, got
`TRYAGAIN this node is checking its disk`. The four earlier runs had none, so the likely cause is 8a02d18, which refuses
what used to wait in the socket. The run was not repeated.

Still not covered: TLS and roles, clock drift, added network delay, and the failures of scale (snapshot floods,
20,000 writes a second on one range, heartbeats of 70,000 groups). That a write is synced on both sets of a joint move,
and that a removed replica does not vote, are seen only through what clients get back.

## Repeated at 5286a3b
After the fix in f280261, an independent check ran the same five scenarios once, unchanged, with seed 3 again: 589,005
operations. **All 25 checks passed.** The rolling restart showed clients 0 errors over three restarts. All 151,640
acknowledged write-once keys were found, and no answer was wrong. The worst of 33,744 probes waited 2.0 s. All 1,361
requests to ranges without a majority were refused as retryable, and the slowest Redis answer with spoiled disks took 2.5 s.

Timing is real, so the seed does not replay the earlier failure exactly, and three restarts are a small sample. A node that
takes more than about a second to start still says `TRYAGAIN`. What was not covered above is still not covered.

## The second round
A new independent check listed the promises afresh, and added deep pipelines on one key, conditional writes on quiet and contended
keys, retries across a power loss of all nodes, large values, and TLS roles. No run found a wrong answer or a lost write.

| Commit, seed | What failed | What was done |
|---|---|---|
| `e91cd2a`, 11 | Up to 48 `UNKNOWN`s on one pipelined key, where `TRYAGAIN` is promised. One search timed out | Writes no longer share a request (`fc74a1e`) |
| `899f001`, 4127 | 47 writes to ranges without a majority ended `UNKNOWN`. Two searches timed out, and one self-test failed | The router keeps more time to spare (`0ccf1c6`) |
| `0ccf1c6`, 4127 | 33 of 35 checks passed, over 2,162,280 operations. One search timed out, and the same self-test failed | See below |

The second run shared its cores with a benchmark of ours for its first two minutes, by mistake. So the third passing does not
alone show that the fix was what cured it; the router's own test, which failed before, does.

The last two failures were the harness's. Its self-test made a "corruption" that could be legal, and its search did not finish on a
history for which a stricter search finds an order. Both were replaced by someone independent, another approved that as being as
strict, and **the same records then passed.** The cluster was not run again. After `0ccf1c6`, only documents and the benchmark's load changed.

Still not covered: clock drift, added network delay, scale, overload, zones, limits on sessions and connections, and TLS under faults.

## The third round
A third independent check listed the promises afresh. It added paging under splits and faults, overload, disk space, a range
taking 20,000 writes a second, idle traffic, zones, TLS under faults and 16 claims of `operating.md`. **No run failed:** `57f073c`, `909e0cf`,
`19d9853` and `588c192`, each with a new seed. The last had 20 scenarios and 9,987,361 operations, through 353 kills (156 with a true
loss of power), 61 pauses, partitions and spoiled disks, and about 6,100 moves. The worst of 94,442 probes waited 3.14 s. It caught all 193
deliberate corruptions of its own records. One key passed by the stricter search, after the main one had timed out.

Two more fixes followed, and someone independent ran the same check again after each: at `f7247c6` (seed 64871) and at `000da06` (seed 97350),
the last change to the code. All 20 scenarios passed both times. None of them asserts that retried puts are made to wait.

It noticed that deleting keys had freed no disk 20 s later, and that a drained node keeps about 170 MiB of log files.
Not covered: full size, clock drift, added delay, slow disks, the limit on sessions, and real Redis libraries.

## The fourth round
It added three heavy scenarios, so that [turns are shared among cores](../decisions/cores.md): 16 cores, 5,000 to 11,800 ranges and 40,000 writes a second in the background. All runs used seed 58213.

| Commit | What ran | Found |
|---|---|---|
| `7665ca7` | The 20 scenarios, and the three | No lost, doubled or stale answer. **One write in 7,676 to ranges without a majority ended `UNKNOWN`** ([bugs.md](../bugs/early-bugs.md)). One self-test made a legal "corruption", and one check saw no requests |
| `8b07c10` | The 20, and two of the three, that one among them | Nothing. In a direct reproduction, 7,045 of 16,578 writes had ended `UNKNOWN`, and now 0 of 88,038 did |
| `7917456`, the last change to the code | The 20, with 3,122,179 operations | Nothing |

The two faults of the harness were mended by its author, and someone else found the mends as strict. **No round found the hot range that was never repaired;** a run of growth with faults did.
Not covered: clock drift, added delay, slow disks, the limit on sessions, and heavy load with TLS, quorum reads or spoiled disks.

## The fifth round: damage, sick nodes and floods
Someone who had seen only the documents and the program listed the promises afresh, and wrote a new harness with the weight on what had changed. Its checker rejected all seven doctored records.
**No history showed a lost, doubled, reordered or stale answer.**

| Commit | Requests | Found |
|---|---|---|
| `9195a61`, `4a84984` | 7.1 million | Ranges stayed down while a node's inbound port was swallowed ([rounds](../decisions/rounds.md#what-went-wrong)). Unread `MGET`s passed the memory limit, and floods closed a new client's connection ([node-bounds](../decisions/node-bounds.md)). `/readyz`, `drain` and `status` fell short of their documents. All are fixed |
| `6b4cae2`, the same harness | 3.8 million | Nothing |
| `6b4cae2`, added scenarios | 1.2 million | **A passing outage of reads retired sound stores** ([log-damage](../decisions/log-damage.md)), which is fixed. A finding in the Raft log was forgotten at a restart, which was [mended later](../decisions/log-damage.md#a-finding-outlasts-a-restart) |

The harness's author had changed several scenarios after they failed. A second person found four of those changes weaker, and a third added the stricter forms back. One of those found the retired stores.
Two of the added scenarios fail because their fault misses its target, and were left so.
Not covered: a failed sync of the log alone through io_uring, old or cloned disks, zones, clocks and quorum reads.

## The sixth round: expiry, upgrades, backups and recovery
This round worked from the documents and the programs alone, and added six scenarios to [tools/check](../../tools/check/README.md#expiry-upgrades-backups-and-recovery), whose README lists the promises.
They ran 34 times, at `ca4f84b`, `68fce66`, `7b0921a`, `d17a359`, `2fe7282` and `38a604b`, beside a real 0.1.0, and recorded 16 million requests. **None had a wrong answer:** no key expired early or came back,
every restored value had been held during its backup, and no recovery lost anything but the last writes of the spans that it listed. All six passed at `38a604b`.
Amid faults a watched key outlived its deadline by at most 3.0 s. Without its excuses for listed spans, the check does see the writes that each recovery from lost nodes really lost.

| Finding | State |
|---|---|
| Of eleven older scenarios that ran once at `2fe7282`, `faults-grow` failed. `status` said even, while `ranges` gave two of seven nodes 15 and 12 of 96 leaders | Open. The counts fit a slow node that is excused, or a swap of two leaders between the check's three questions, but the record shows neither |
| `drover split` waits in silence while its range is being moved. With `move-rate` at 300 KB it took up to 51 s. The moves are inferred from the timing | As designed. The command's help now says so |
| One flipped bit in the largest table of a cluster's only node made `recover --allow-empty` empty every key. That table was the journal of records | As documented, and the plan said so. `recover-damage` now damages the tables of clients' keys, since that run checked nothing |

Three of the 34 runs failed through mistakes in the new checks, which were corrected:
- Reads of a backup and of scans were ordered as if they shared a connection. The saved record passes without that order.
- The cluster of one node was made to wait for three voters.
- Gaps were measured after the history of emptied spans had been dropped, and a node with 0.1.0 was expected to know new commands.

**Not covered:** S3, changes of wall clocks, power loss, that expired keys' space comes back, RESP3, `SCAN`'s `TYPE`, `DBSIZE`, the commands that count in seconds, parts of a backup as large as 16 MiB,
and recovery when all three copies are damaged. Lateness amid faults is held only to 10 s, and not to the documented sum for each change of leader. The `slow` and `grow` scenarios were not run in this round.

## The sixth round, repeated after the last fixes
Someone else ran all 24 scenarios once at `7ee8ac8`, with seed 7351, on cloud VMs. They recorded 7.7 million requests, and **no answer was wrong. Two scenarios failed,** and neither is fixed.

| Scenario | What happened |
|---|---|
| `overload-many-clients` | The cluster [collapsed for a minute](../decisions/admission.md#a-collapse-under-thousands-of-clients) |
| `recover-in-upgrade` | None of eight `drover split` commands had returned 4.2 s after the planner was killed, when the scenario killed three more nodes. The scenario requires that one succeeds. The command probably waits up to 4 s for a lost planner. All else in it held |

`chaos --seed 4001 --for 15m` passed beside them, with 119 faults and 2.0 million requests. The longest silence of a range with a majority was 3.2 s.

### What became of two findings
**The splits that did not return.** The wait was in two places. The command first asked for a current status, which waits for a new planner and then for every node's survey. And the node then waited up to 4 s to tell a planner of the new ranges.
The command now asks for nothing first, and the node stops waiting once a report has failed. `recover-in-upgrade` then passed with the same seed, in one run, with 8 of 8 splits. A split that waits for a move now says so.

**Even, with 15 and 12 of 96 leaders.** We found no fault in the rule. `TestLeadersAreEvenWithinOneRangeUnlessANodeIsSpared` gives the planner 20,000 steps of random elections and slow nodes, and it never calls such counts even unless a node is excused as slow.
Two things give exactly those counts, and the record cannot tell them apart:
- A slow node has 12 and is left out. The other six then share 84, so 15 is within one range of a share of 14. That is the documented rule, but only the node's own entry in the status showed it. `status` and `wait --even` now name each node that they leave out.
- Two nodes with 14 and 13 swap leaders to even out requests, and the list is taken between the two transfers. The status is uneven at that moment, but it can be even just before and just after.

The scenario allows for neither, and was not changed.

## The seventh round
Someone who had seen only the documents, the harness and the programs ran all 24 scenarios once at `da89014`, unchanged, with seed 9146, on three cloud VMs and beside a real 0.1.0.
They recorded 7.6 million requests and tallied 23.4 million more. **No answer was wrong,** and all 133 planted ones were caught. Where it is checked, the longest silence of a range with a majority was 2.0 s.
The two scenarios that had failed at `7ee8ac8` passed. **Two others failed,** which had passed there. Neither was run again.

| Scenario | What happened |
|---|---|
| `slow-two` | 3.9 s after two slow nodes had recovered, `wait --even` returned and `status` said even. The five nodes led 0, 16, 26, 27 and 27 of 96 ranges. The planner had logged 2.1 s before that both were no longer slow |
| `slow-one` | 11 s after the last slow node had recovered, `status` marked no node as slow and said even. That node led 17 ranges, against a share of 19.2 |

Both fit a rule that is new in `da89014`: a node that was slow is left out of "even" until it has its leaders back. That is an inference, since the harness does not record whom the status leaves out.
Under that rule `wait --even` can return while a sound node leads nothing, and both scenarios ended there, so neither showed that the leaders do return.
In `slow-one` the mark also went before the node had its share, although [Operating](../../docs/internals/rules.md#slow-nodes) says that it stays until the leaders are back.

`chaos --seed 5273 --for 12m` passed all 11 of its checks on a fourth VM, with 96 faults, 3,102 moves and 1.7 million requests. The longest silence of a range with a majority was 2.1 s.
At that commit its check that load evens out took the status's word for "even", so it could not have seen what the two scenarios did.

**New or changed since `7ee8ac8`, and not checked by the harness:**
- `status` and `wait --even` name the nodes that "even" leaves out. A node that was slow is left out for at most a minute, and a lapse lasts at most 20 s and ends on a move, a join, a restart or a new planner.
- Without a planner, `status` and `ranges` count a range as available only if a node serves it. The harness takes any status without a planner as sick, and does not judge its counts.
- A growing queue is noticed in about 0.6 s; the harness allows 10 s until the node leads nothing. A merely slow node stays the planner.
- The clients of a node with thousands of them notice within 2.4 s that it is paused or cut off. No scenario has both so many clients and such a fault.
- A node that is deep in its disk's reserve gives up its `log-retention`.
- Relays of the range map, which need more than 15 nodes, and `drover_control_sent_bytes_total`.
- `drover split` names the move that it waits for. Without TLS, other nodes' calls do not count against the limit for clients.

What the harness's README lists as [not checked](../../tools/check/README.md#not-checked) is still not.

The looser rule for even was then [taken out](../decisions/lapses.md).
The same harness, unchanged and with the same seed, then passed all 24 scenarios on one machine of 32 cores, with 7.5 million requests recorded. That run had the code of `7b90175`, and was made by the author of the fix.

## The eighth round
The promises were listed afresh, as [62 that are now frozen](../../tools/check/promises.md), and the harness grew to 88 scenarios. [How each promise fared](independent-check-of-promises.md) has its own file, with every run.
