# Each promise, before and after the fixes

## The long runs, at `8a774be`
The authors ran these beside the whole check below, so the machine was busy. Only [one mend](../bugs/stop-is-taken-for-a-stream.md) has changed the program since.

| Run | How it ended |
|---|---|
| `chaos --seed 1061557 --for 15m`, on four cores | **Failed** after 436 s: a node that stopped gave go-redis refusals that it does not retry, which is that mend's bug. No answer of 938,494 was wrong |
| `chaos --seed 1061558 --for 15m`, on four cores | Passed: 120 faults and 2.0 million requests. The longest silence was 2.9 s |
| `chaos --seed 1061559 --upgrade-from 0.1.0 --for 2m`, there and back | Passed |
| `tools/blockfault power` on ext4, xfs and btrfs | Passed, with 29, 31 and 43 power cuts. The first starts of the last two lacked `mkfs` |
| `TestDisasters -from 92000001 -seeds 10000` | Passed |
| `TestSeeds`, 50,000 from 93000001 | **Four failed,** by [silence](../bugs/rare-silences.md). None gave a wrong answer |
| `TestAbsurdRequests -absurd 1m` | Passed |
| `go test ./...` on two cores, which it shared | Passed in 820 s, of which `e2e` took 391 |

Parts of `.ci/run` ran before that, at a load of 70 to 270. At `4424f29`, `TestBackupUnderLoadAndFaults` had its first writes refused as overload; it then passed six runs of six beside as many at `5e5ccad`.
Eight cases of `TestABadPageOfAnEarlierJournalCostsOneNodeNoKey` ran out of tries to prepare a node; at a load of 55 it needed about two tries for each, as it does at `5e5ccad`. Neither test was changed. At `bd23f3e`, two kept bugs [were not caught](test-changes.md#two-kept-bugs-that-new-rules-hide).

## The whole check, at `8a774be`
An independent tester, who wrote none of the code, ran all of [tools/check](../../tools/check/README.md) once, with seed 1061558 and 0.1.0 as the old program. Nothing was run again.
It took under 19 minutes on 24 cores, with the data in memory. **The machine was shared:** runs of `chaos` had the other eight cores, and the simulator ran at idle priority, as did a few short builds and tests at low priority.
The load average was 42 to 74 when it was read. The checker's own sleeps ended at most 0.65 s late, and at most 14 ms in the scenarios that failed.

**All 93 scenarios ran, and 4 failed. Of the 62 promises 52 held, 10 were broken, and none went unchecked.** It recorded 38.1 million operations. Only `disk-old-image` had a wrong answer or a lost write.

| Failed scenario | What happened | Known issue |
|---|---|---|
| `disk-old-image` | Reads of confirmed keys were not linearizable. With all three nodes back, the cluster stayed down, and none of the 96 could be read. The status warned that confirmed writes may be lost | [A disk from a snapshot of its blocks votes](../bugs/copy-of-blocks-votes.md) |
| `disk-slow-election` | With flushes of 240 and 300 ms on two nodes and the third killed, a range took no write for 5.4 and 8.8 s. With 200 ms it was 5.05 s, which passes only since the probe's own pause of 0.15 s is allowed for. Both rounds with the third's large packets lost held, with 1.2 and 1.7 s | [An election that needs slow disks](../bugs/late-voter-needs-over-five-seconds.md) |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 6.4 s. Up to 0.7 s it held, with 4.0 s | [An election that needs a late voter](../bugs/late-voter-needs-over-five-seconds.md) |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.0 s | [A majority waits for a snapshot](../bugs/majority-waits-for-a-snapshot.md) |

The same four failed at `00fb6e0`, and no failure is new. The other eight that failed at `5e5ccad` passed; one pass closes none of their issues.
"In part" and "held" mean what they do [below](#the-whole-check-at-a68d352), so a promise that held here can still be broken by a known issue that no scenario brings about.

| Promises | At `8a774be` |
|---|---|
| B2, B3, B14, B15, D1, D3, D24, D26 | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late` |
| B1, B5, B6, B7, B8, B9, B11, B12, B13, D2, D5, D6, D7, D9, D11, D12, D13, D14, D15, D16, D17, D18, D19, D20, D21, D23, D25, D27, D28, D29, D30, D32, D33, D34, D35, D39, D40, D41, D47 | held |
| B10, D4, D8, D22, D31, D36, D37, D38, D42, D43, D44, D45, D46 | held in part |

## Three testers, at `5e5ccad`
This is taken from their reports. Each find has its file among [the bugs](../INDEX.md#open-bugs), which says what became of it.

| Part | Runs and finds |
|---|---|
| The core | 58 scenarios of `tools/check` with seed 1061427, 12.0 million operations: 12 failed, as below. Nine runs against its own model, about 2 million operations under power cuts, full and frozen disks, spoiled files and partitions, gave no wrong answer. One new bug: with two stalled disks, writes end as unknown long after the majority was lost |
| The clients | Six new bugs: four ways for a pipelined write to pass one that got `TRYAGAIN`; SIGTERM drops the replies of applied commands; `DBSIZE` counts expired keys. Four runs under faults, and sweeps of seven Redis libraries, found nothing |
| The operator's tools | Five new bugs, of which the first three can lose a confirmed write: a drain calls the last spare copy's node empty; `recover` passes over a silent address of a removed node; it hides the age of a replica that was set aside; an interrupted one forgets what it emptied; `wait` returns after one change of planner. Three of nine fuzz runs stopped on old values, all in spans that were marked `LEFTOVER` |

Up to three of the core's clusters shared four cores, on a machine with a load of 80 to 220, so its timing is poor evidence. The program printed 38 promises as held, 23 as broken and B11 as not checked.

| Failed scenario | What happened |
|---|---|
| `disk-old-image` | Stale reads and lost writes, as is known |
| `disk-slow-election`, `net-needed-is-late`, `moves-needs-snapshots`, `overload-large-values` | Gaps of 8.3, 5.4, 12.2 and 17.6 s, and 16 unknown writes in the last. All are known |
| `disk-stall-two` | One of 28 writes without a majority ended as unknown, which is the new bug |
| `faults-grow`, `expiry` | No new connection got through the checker's proxy for over a minute. Seven keys expired late, and none early |
| `clients-give-up`, `rolling-restart`, `moves-hot-range` | Two refusals that did not wrap the context's error; 39,442 calls of a flood refused; a gap of 1.2 s where 1 s is allowed |
| `moves-two-faults` | A gap of 5.7 s, which was neither traced nor run again |

The five scenarios of the fourth and fifth rows were run once more, with a mended proxy and the last three on cores of their own, and passed. That does not cancel their first runs.
The tester read the record as breaking B2, B3, B4, B5, B14, B15, D1, D3, D10, D11, D16, D24, D26 and D30.

A sweep of the simulator from seed 91,000,001 was stopped between 54,000 seeds and its 100,000. Six seeds failed, none with a wrong answer; see [rare silences](../bugs/rare-silences.md).

## The whole check, at `00fb6e0`
An independent tester, who wrote none of the code, ran all of [tools/check](../../tools/check/README.md) once, with seed 1061228 and 0.1.0 as the old program. Nothing was run again.
It took under 14 minutes on 32 cores, with the data in memory, on a machine that was otherwise nearly idle. The checker's own sleeps ended at most 0.15 s late.

**All 93 scenarios ran, and 4 failed. Of the 62 promises 52 held, 10 were broken, and none went unchecked.** It recorded 38.4 million operations. Only `disk-old-image` had a wrong answer or a lost write.

| Failed scenario | What happened | Known issue |
|---|---|---|
| `disk-old-image` | Reads of confirmed keys were not linearizable. With all three nodes back, the cluster stayed down, and none of the 96 could be read | [A disk from a snapshot of its blocks votes](../bugs/copy-of-blocks-votes.md) |
| `disk-slow-election` | With flushes of 240 and 300 ms on two nodes and the third killed, a range took no write for 6.1 and 6.9 s. With 240 ms and the third's large packets lost it was 8.5 s. **That round had held at `8958266`,** though not at `a68d352` or `ae86136`; the difference was not traced. Both rounds with 200 ms held, with 4.6 and 1.2 s | [An election that needs slow disks](../bugs/late-voter-needs-over-five-seconds.md) |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 6.5 s. Up to 0.7 s it held, with 4.8 s | [An election that needs a late voter](../bugs/late-voter-needs-over-five-seconds.md) |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.4 s | [A majority waits for a snapshot](../bugs/majority-waits-for-a-snapshot.md) |

The same four failed at `8958266`. `overload-large-values`, which failed at `ae86136`, passed, with no unknown write and a longest gap of 1.5 s. One pass does not close its issues.
"In part" and "held" mean what they do [below](#the-whole-check-at-a68d352). D34, for one, held here, but [a node that was cut off broke it](../bugs/cut-off-node-lists-sound-ranges.md) until a later fix.

| Promises | At `00fb6e0` |
|---|---|
| B2, B3, B14, B15, D1, D3, D24, D26 | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late` |
| B1, B5, B6, B7, B8, B9, B11, B12, B13, D2, D5, D6, D7, D9, D11, D12, D13, D14, D15, D16, D17, D18, D19, D20, D21, D23, D25, D27, D28, D29, D30, D32, D33, D34, D35, D39, D40, D41, D47 | held |
| B10, D4, D8, D22, D31, D36, D37, D38, D42, D43, D44, D45, D46 | held in part |

## Three testers, at `ae86136`
This is taken from their reports. Each find has its file among [the bugs](../INDEX.md#open-bugs), which says what became of it.

| Part | Runs and finds |
|---|---|
| The core | 29 scenarios of `tools/check`, 9.7 million operations: five failed, all known. They were `disk-old-image`, `disk-slow-election` (gaps of 5.5 to 7.2 s), `net-needed-is-late` (5.2 s), `moves-needs-snapshots` (10.3 s) and `overload-large-values` (12.5 s and 32 unknown writes beside other clusters; on idle cores, 5.9 s in one of six more runs). 34 power cuts, and 3 million operations against its own model, gave no new wrong answer |
| The clients | Eight new bugs: [rueidis caches a read](../bugs/rueidis-caches-a-read.md); [a refused `SELECT` leaves database 0 in use](../bugs/refused-select-uses-database-0.md); [older go-redis](../bugs/old-go-redis-shifts-replies.md) and [phpredis](../bugs/phpredis-hscan-shifts-replies.md) return other keys' values; [go-redis repeats a pipeline](../bugs/go-redis-repeats-a-cut-pipeline.md); [`DBSIZE` counts in part](../bugs/dbsize-counts-in-part.md); [a bad line in `passwords` stops a start](../bugs/bad-password-line-stops-a-start.md); [two changes of passwords undo each other](../bugs/password-changes-undo-each-other.md) |
| The operator's tools | Four new bugs, of which the first two lose a confirmed write: [a needed node is forgotten](../bugs/needed-node-is-forgotten.md); [the last good copy is deleted](../bugs/kept-files-go-on-an-old-view.md); [`recover` hides the age of kept files](../bugs/plan-hides-the-age-of-kept-files.md); [`recover` cannot finish with many long bounds](../bugs/recovery-job-is-too-large.md) |

The core's runs broke B2, B3, B4, B14, B15, D1, D3, D10, D16, D24 and D26.

## The whole check, at `8958266`
An independent tester, who wrote none of the code, ran all of [tools/check](../../tools/check/README.md) once, with seed 1061023 and 0.1.0 as the old program. Nothing was run again.
It took under 14 minutes on 32 cores, with the data in memory. **The machine was shared** with other tests, among them the simulator and a run of `chaos`, at a load average of 30 to 70. The checker's own sleeps ended at most 0.24 s late.

**All 92 scenarios ran, and 4 failed. Of the 62 promises 52 held, 10 were broken, and none went unchecked.** It recorded 36.5 million operations. Only `disk-old-image` had a wrong answer or a lost write.

| Failed scenario | What happened | Known issue |
|---|---|---|
| `disk-old-image` | Reads of confirmed keys were not linearizable. With all three nodes back, the cluster stayed down, and none of the 96 could be read | [A disk from a snapshot of its blocks votes](../bugs/copy-of-blocks-votes.md) |
| `disk-slow-election` | With flushes of 200, 240 and 300 ms on two nodes and the third killed, a range took no write for 5.3, 5.8 and 7.8 s. With 200 ms and the third's large packets lost it was 6.0 s. **That round had held at `330e1e9`;** the difference was not traced | [An election that needs slow disks](../bugs/late-voter-needs-over-five-seconds.md) |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 5.3 s. Up to 0.7 s it held | [An election that needs a late voter](../bugs/late-voter-needs-over-five-seconds.md) |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.2 s | [A majority waits for a snapshot](../bugs/majority-waits-for-a-snapshot.md) |

`overload-large-values` and `recover-in-upgrade`, which failed at `8c3a1d7`, passed. So did `recover` and `expiry`, which failed at `f5fdbdd`. One pass closes none of their issues.
Outside the check, the tester found that [a quota can still end the process](../bugs/quota-at-a-manifest-ends-the-process.md). "In part" and "held" mean what they do [below](#the-whole-check-at-a68d352).

| Promises | At `8958266` |
|---|---|
| B2, B3, B14, B15, D1, D3, D24, D26 | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late` |
| B1, B5, B6, B7, B8, B9, B11, B12, B13, D2, D5, D6, D7, D9, D11, D12, D13, D14, D15, D16, D17, D18, D19, D20, D21, D23, D25, D27, D28, D29, D30, D32, D33, D34, D35, D39, D40, D41, D47 | held |
| B10, D4, D8, D22, D31, D36, D37, D38, D42, D43, D44, D45, D46 | held in part |

## The fixes together, at `f5fdbdd`
An independent tester ran unchanged programs as separate processes. Several runs shared four cores of a machine whose load average was 60 to 300. No scenario was run again.

| Runs | Result |
|---|---|
| 15 scenarios of `tools/check`, seed 60931, 4.7 million operations | **`recover` and `expiry` failed:** see below. These passed: `backup`, `clients-late-request`, `clocks`, `disk-full`, `disk-old-unseen`, `disk-power`, `disk-power-at-birth`, `disk-stall`, `faults-flipped-bit`, `net-large-needed-tls`, `pipeline-refused`, `recover-old-copy`, `upgrade` |
| The earlier tester's load for the core, seeds 901 to 906, 3.3 million operations, with kills, pauses, power cuts, cut links, damage, full disks and drains. Seed 906 ran at `c80268b`, with a fix to `backup` | No wrong answer and no lost write. Planted ones were caught. In 906 a paused node ended by SIGHUP, in the second in which the shell that had started the run ended |
| That for the operator's tools, seeds 911 to 914, 0.7 million writes, with changes of version, restores and recoveries | No wrong answer and no lost write |

The program counts B2, B3, D1, D3 and D39 as broken by `recover`, and B8 and D19 by `expiry`. Both may be faults of the check, but neither is proved so, and the check was left as it is.

- **`recover`:** a span that was listed as rebuilt lacked the writes of the last 2.0 s before the loss, where the check allows a running survivor 1 s. Its copy had no entries, and was on the node that had just joined.
  With that scenario's `move-rate`, a move spends up to 8 s or more in copying, at `8c3a1d7` too. So the copy is probably a learner's snapshot that landed just as the voters died, and then no survivor had those writes.
  That is inferred: 24 tries to time a loss so, on both programs, gave either all writes or an emptied span.
- **`expiry`:** for over a minute no new connection through the check's proxies got an answer, so `drover wait` gave up. No answer was wrong, and no gap in writes passed 2.3 s.
  The proxies search `/proc` for each dialer, one at a time. They took 1.9 s even to close a connection to a dead node, where the command allows 2 s for a hello.

## Three testers, at `8c3a1d7`
Each was new to the code, had the promises and the known bugs, and worked for 25 to 45 minutes on four or six cores of a very busy machine. They ran unchanged programs as separate processes. Each find has its file among [the bugs](../INDEX.md#open-bugs).

| Part | Runs | Finds |
|---|---|---|
| The core | 60 scenarios of `tools/check` with seed 30301, on two cores each in place of four, 19.0 million operations: 8 failed. Five were known: `disk-old-image`, `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late` and `overload-large-values`. In `pipeline-large-values` 162 `GETDEL`s ended as unknown, in `faults-truth` `status` got no answer through the check's proxy, and `overload-redis` did not start. Those three were run once more, on four cores, and passed. Its own checker, in 21 runs with 3.65 million confirmed writes, saw no wrong answer, and caught planted ones | A node exits if an empty file is missing, or it lacks descriptors |
| The clients | 4.1 million operations with kills, pauses, cut links, splits and renewed certificates: no wrong answer. The checker caught planted errors | phpredis takes one key's value for another's; go-redis repeats a pipeline; `DBSIZE` after a split; a client that knows only its seed |
| The operator's tools | Ten runs with changes of version, damage, drains, backups, restores and recoveries, 5.5 million operations: no wrong answer. The harness spoiled an eleventh | `recover` leaves a restore's record untrue, which loses writes; a slow backup gives up; `drain` and `move` claim what is not so |

By the core's runs 44 promises held, some in part, and 14 were broken: B2, B3, B4, B14, B15, D1, D3, D8, D10, D16, D24, D25, D26 and D47. B5, D11, D32 and D35 failed with `faults-truth` on two cores, and held on four.
The operator's finds broke D22, D37, D38 and D39.

## The whole check, at `8c3a1d7`
All of [tools/check](../../tools/check/README.md) ran once, with seed 1021718, and recorded 35.9 million operations. **6 of 88 scenarios failed. 49 promises held, and 13 were broken:** B2, B3, B4, B14, B15, D1, D3, D10, D16, D24, D26, D39 and D40.

| Failed scenario | What happened |
|---|---|
| `disk-old-image` | As at `330e1e9`, below |
| `disk-slow-election` | Gaps of 5.8, 7.5 and 6.5 s |
| `net-needed-is-late` | A gap of 6.5 s |
| `moves-needs-snapshots` | A gap of 10.2 s |
| `overload-large-values` | 23 writes ended as unknown |
| `recover-in-upgrade` | 27 keys lacked confirmed writes, in a span that `recover` had listed. This is what broke D39 and D40. It was [traced later](../bugs/recovery-from-an-old-copy-passes-for-a-loss.md) |

In search of its cause, that scenario was run 16 more times with the same seed, and 16 times at `f6d15ec`. None failed. `expiry` also passed once, with seed 4242.

## The whole check, at `330e1e9`
An independent check, which wrote none of the code, ran all of [tools/check](../../tools/check/README.md) once, with seed 7046 and 0.1.0 as the old program. Nothing was run again.
It took 13 minutes on 32 cores, four for each scenario, with the data in memory. **The machine was shared** with builds and other tests, at a load average of 30 to 100.
The checker's own sleeps ended at most 0.92 s late, and at most 0.18 s in the scenarios that failed. No bare sync took over 0.19 s. Later commits, which change the log and `recover`, were not in this run.

**All 88 scenarios ran, and 5 failed. Of the 62 promises 51 held, 11 were broken, and none went unchecked.** It recorded 28.8 million operations. Only `disk-old-image` had a wrong answer or a lost write.

| Failed scenario | What happened | Known issue |
|---|---|---|
| `disk-old-image` | Confirmed keys read as missing. With all three nodes back, the cluster stayed down, and none of the 96 could be read | [A disk from a snapshot of its blocks votes](../bugs/copy-of-blocks-votes.md) |
| `disk-slow-election` | With flushes of 200, 240 and 300 ms on two nodes and the third killed, a range took no write for 6.1, 6.5 and 11.9 s. At `a68d352` it was 5.5, 5.8 and 8.1 s; the difference was not traced. Both rounds with lost large packets held | [An election that needs slow disks](../bugs/late-voter-needs-over-five-seconds.md) |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 6.4 s, down from 17.1 s. Up to 0.7 s it held | [An election that needs a late voter](../bugs/late-voter-needs-over-five-seconds.md) |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.0 s | [A majority waits for a snapshot](../bugs/majority-waits-for-a-snapshot.md) |
| `overload-large-values` | 27 recorded writes ended as unknown | [An overload ends Redis writes as unknown](../bugs/overload-ends-redis-writes-unknown.md) |
| The same | A range with a majority took no write of the probe for 6.5 s. **That had held at `a68d352`,** with 3.5 s. One run cannot tell the shared machine from a change in the program | **None** in the README at `330e1e9`. The journal has [a like gap of 6.4 s](../bugs/large-writers-starve-a-light-client.md) on three cores |

`clients-large-values`, which failed at `a68d352`, passed. "In part" and "held" mean what they do [there](#the-whole-check-at-a68d352).

| Promises | At `330e1e9` |
|---|---|
| B2, B3, B14, B15, D1, D3, D24, D26 | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late`, `overload-large-values` |
| D16 | **broken:** `overload-large-values` |
| B1, B5, B6, B7, B8, B9, B11, B12, B13, D2, D5, D6, D7, D9, D11, D12, D13, D14, D15, D17, D18, D19, D20, D21, D23, D25, D27, D28, D29, D30, D32, D33, D34, D35, D39, D40, D41, D47 | held |
| B10, D4, D8, D22, D31, D36, D37, D38, D42, D43, D44, D45, D46 | held in part |

## Three testers, at `f6d15ec`
Each had the code, the promises and the known bugs, and about an hour on three or four cores. They ran unchanged programs as separate processes, with loads and checkers of their own. Each find has its file among [the bugs](../INDEX.md#open-bugs).

| Part | Runs | Finds |
|---|---|---|
| The core | 27 scenarios of `tools/check` with seed 90417, 8.9 million operations: `disk-old-image` and `moves-needs-snapshots` failed. Its own load, seeds 3, 4, 5, 9, 11, 13, 15, 19 and 23: 1.2 million, passed. Seed 1 (643,000) had no wrong answer, and a false alarm of the harness; seed 7 did not start. Seed 17, twice, had no wrong answer, but gaps of 10.3 and 5.6 s, in which a light client was refused as overload beside large writers on nodes of 128 MiB; that was not isolated. The checker missed one planted error (seed 21), and caught many (seed 25) | Thousands of tiny ranges that need snapshots refuse for over 10 s |
| The clients | A model of both frontends, seeds 1 to 8, 8.7 million operations with kills, pauses, cut links, growth and TLS: no wrong answer, once a rule on `MSET` that asked too much was mended. 40,000 commands beside Redis: small differences in `GETEX`, patterns and `DBSIZE` | Three ways for a command to pass a refusal, two wrong answers of `DBSIZE`, and two faults of `MultiPut` |
| The operator's tools | Upgrades, drains, backups, restores and recoveries under faults, about 3.2 million operations: no wrong answer. The harness spoiled 17 runs of `recover` | Lost data through `recover`, `restore` and a copy from 0.1.0; `verify` and other commands that hang; a second `init`; a restore that `status` omits |

The tester of the core also judged each promise by its own runs. 52 held, some in part, and 10 were broken: B2, B3, B14, B15, D1, D3, D24 and D26 by `disk-old-image`, and B4 and D10 by `moves-needs-snapshots` and by its find.
The other two testers' finds broke B2, B3, B5, B13, B14, B15, D2, D5, D16, D24, D36, D38, D39 and D47.

## The whole check, at `a68d352`
A second independent check, which wrote none of the code, ran all of [tools/check](../../tools/check/README.md) once, with seed 172474 and 0.1.0 as the old program. Nothing was run again.
It took 13 minutes on 32 cores, four for each scenario, with the data in memory. The checker's own sleeps ended at most 0.34 s late.

**All 88 scenarios ran, and 6 failed. Of the 62 promises 48 held, 14 were broken, and none went unchecked.** It recorded 34.2 million operations. Only `disk-old-image` had a wrong answer or a lost write.

| Failed scenario | What happened | Known issue |
|---|---|---|
| `disk-old-image` | All 96 confirmed keys read as missing. When the witness returned, its files were set aside and `status` warned, and the cluster stayed down. D26 counts as broken only as an aim of this scenario: the last good copy was kept | [A disk from a snapshot of its blocks votes](../bugs/copy-of-blocks-votes.md) |
| `disk-slow-election` | With flushes of 200, 240 and 300 ms on two nodes and the third killed, a range took no write for 5.5, 5.8 and 8.1 s. With flushes of 240 ms and the third's large packets lost, it was 9.6 s. That round took 3.1 to 4.1 s in three runs amid the fixes; the difference was not traced | [An election that needs slow disks](../bugs/late-voter-needs-over-five-seconds.md) |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 17.1 s. Up to 0.7 s it held | [A needed voter that is a second late](../bugs/voter-a-lease-late-is-taken-for-dead.md) |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.2 s | [A majority waits for a snapshot](../bugs/majority-waits-for-a-snapshot.md) |
| `overload-large-values` | 20 recorded writes ended as unknown. No range now went without a write for over 3.5 s | [An overload ends Redis writes as unknown](../bugs/overload-ends-redis-writes-unknown.md) |
| `clients-large-values` | `status` said even while two of four nodes were 16% off their share of 6.7 MB, by 1,057,743 and 1,062,910 bytes. That is more than the one range that is allowed. **It had passed at `7c65bdf`** | Now [listed](../bugs/even-allows-more-than-one-range.md). **Not listed** at `a68d352` |

The last is probably a narrow miss, and older than the fixes. Eight ranges there each hold a key and value of 1,052,672 bytes, so the nodes were about 1% beyond the allowance at most.
`Planner.Even` takes the largest range's size from the upper bound of a histogram, which may be 5% too high, and did so at `7c65bdf` too. That cause is inferred by reading, since the list of ranges was not kept.

"In part" means that the program names some part of the promise that no scenario tries. "Held" speaks only of these scenarios: the README's known issues break some of those promises in other ways.

| Promises | At `a68d352` |
|---|---|
| B2, B3, B14, B15, D1, D3, D24, D26 | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late` |
| B8, D19, D34 | **broken:** `clients-large-values` |
| D16 | **broken:** `overload-large-values` |
| B1, B5, B6, B7, B9, B11, B12, B13, D2, D5, D6, D7, D9, D11, D12, D13, D14, D15, D17, D18, D20, D21, D23, D25, D27, D28, D29, D30, D32, D33, D35, D39, D40, D41, D47 | held |
| B10, D4, D8, D22, D31, D36, D37, D38, D42, D43, D44, D45, D46 | held in part |

Some scenarios were also run while the fixes were made. Of 13 at `297fc8e`, with seed 70105, 11 passed, `moves-needs-snapshot` failed with a silence of 5.2 s, and the end of `grow-skewed` was not seen.
`disk-slow-election` and `overload-large-values` were run again between attempts at their fixes, and failed.

## Before and amid the fixes
An independent check ran [tools/check](../../tools/check/README.md) against [the frozen list](../../tools/check/promises.md), with seed 90517 and each node its own process. Its author wrote none of the fixes.
It had six cores, so three scenarios shared them, and at moments up to five, where each should have four to itself. Only the overloads ran alone. The data was in memory. The checker's own sleeps ended at most 0.46 s late at `7c65bdf`.

| Program | Scenarios | Operations recorded | Promises |
|---|---|---|---|
| `7c65bdf`, before the fixes | 74 of 88 ran, and 24 failed | 24.5 million | 34 held, **27 broken,** 1 not checked |
| `e571632` and `90476df`, with most fixes, taking each scenario's later run | 29 ran: the new ones, those that had failed, and five more. 5 failed | 8.5 million | 27 held, **11 broken,** 24 not checked |

### What was still broken
| Scenario | What happened |
|---|---|
| `disk-old-image` | A disk that is put back from a copy of its blocks votes, and all 96 confirmed keys read as missing. [No fix is possible](../bugs/copy-of-blocks-votes.md). When the witness returned, its files were set aside and `status` warned, and the cluster then stayed down. So D26 is listed only as an aim of this scenario: the last good copy was kept |
| `disk-slow-election` | With two disks whose flushes take 200, 240 and 300 ms, and the third node dead, a range took no write for 7.5, 14.7 and 15.2 s. Nearly all the failed probes were refused as overload, although their client has one call open for each range. In three rounds of five a disk counted as stalled, which misses the scenario's aim; the 7.5 and 14.7 s are of the other two |
| `overload-large-values` | Beside 100 writers of 1 MiB values, a light client got no write into a range for 13.0 s, and 18 writes ended as unknown |
| `net-needed-is-late` | With one node dead and another 1 s late, a range took no write for 14.5 s. Up to 0.7 s it now holds |
| `moves-needs-snapshots` | A majority that needs five large snapshots was down for 10.4 s |

Only the first had a wrong answer.

### The promises
These are the verdicts that the program prints. "In part" means that it names some part of the promise that no scenario tries. D4 is checked only by `no-majority`, which at `7c65bdf` failed for another reason.

| Promises | At `7c65bdf` | At `e571632` and `90476df` |
|---|---|---|
| B2, B3, D1, D3 | **broken:** `disk-clone-apart`, `disk-old-image`, `disk-old-unseen`, `recover-through-absent` | **broken:** `disk-old-image` |
| B4, D10 | **broken:** `clients-strangers`, `disk-read-outage`, `disk-slow-election`, `drain-zones`, `moves-needs-snapshots`, `net-forgotten-connections`, `net-needed-is-late`, `net-seven-links`, `overload-large-values` | **broken:** `disk-slow-election`, `moves-needs-snapshots`, `net-needed-is-late`, `overload-large-values` |
| B14 | **broken:** `disk-old-image`, `disk-old-unseen` | **broken:** `disk-old-image` |
| B15 | **broken:** `disk-old-image`, `disk-old-unseen`, `recover-missed-split`, `recover-through-absent` | **broken:** `disk-old-image` |
| D16 | **broken:** `overload-large-values` | **broken:** `overload-large-values` |
| D24 | **broken:** `disk-clone-apart`, `disk-old-image`, `disk-old-unseen` | **broken:** `disk-old-image` |
| D26 | **broken:** `disk-old-image`, `disk-old-unseen`, `disk-read-outage`, `recover-missed-split` | **broken:** `disk-old-image` |
| B5, D11 | **broken:** `disk-stall-two`, `no-majority` | held |
| D5 | **broken:** `pipeline-refused` | held |
| D8 | **broken:** `pipeline-large-values` | held in part |
| D14 | **broken:** `net-seven-links` | held |
| D21, D34 | **broken:** `net-dead-after`, `net-planner-links` | held |
| D23 | **broken:** `drain-zones` | held |
| D25, D27 | **broken:** `disk-read-outage` | held |
| D32, D33 | **broken:** `planner-wakes` | held |
| D37 | **broken:** `backup-longest-keys`, `backup-other-storage` | held in part |
| D39 | **broken:** `recover-missed-split`, `recover-through-absent` | held |
| D46 | **broken:** `clients-strangers`, `pipeline-interleaved` | held in part |
| D47 | **broken:** `disk-clone-apart` | held |
| B1, B7, B8, B9, B13, D2, D12, D19, D40 | held | held |
| B6, B11, B12, D6, D7, D9, D13, D15, D17, D18, D20, D28, D29, D30, D35, D41 | held | not checked |
| B10, D22, D31, D38, D42, D43, D44, D45 | held in part | not checked |
| D4 | not checked | held in part |
| D36 | held in part | held in part |

### Every run
An empty cell means not run.

| Scenarios | `7c65bdf` | `2dbce43` | `e571632` | `90476df` |
|---|---|---|---|---|
| `disk-old-image` | **failed** |  | **failed** |  |
| `disk-slow-election` | **failed** | **failed** | **failed** | **failed** |
| `moves-needs-snapshots` | **failed** |  |  | **failed** |
| `net-needed-is-late`, `overload-large-values` | **failed** |  | **failed** | **failed** |
| `backup-longest-keys`, `backup-other-storage`, `clients-strangers`, `net-dead-after`, `net-planner-links`, `pipeline-interleaved`, `pipeline-refused` | **failed** | passed |  | passed |
| `disk-clone-apart`, `disk-old-unseen`, `disk-stall-two`, `drain-zones`, `no-majority`, `pipeline-large-values`, `planner-wakes` | **failed** |  | passed |  |
| `disk-read-outage`, `recover-missed-split`, `recover-through-absent` | **failed** | passed | passed |  |
| `net-forgotten-connections`, `net-seven-links` | **failed** |  |  | passed |
| `disk-old`, `disk-power`, `faults-grow`, `recover`, `upgrade` | passed |  |  | passed |
| `backup`, `checks-can-fail`, `clients-foreign-node`, `clients-give-up`, `clients-hostile`, `clients-large-values`, `clients-late-request`, `clients-long-pause`, `clients-roles`, `clocks`, `disk-errors`, `disk-full`, `disk-old-majority`, `disk-power-at-birth`, `disk-stall`, `disk-stall-two-busy`, `expiry`, `faults-drain`, `faults-flipped-bit`, `faults-truth`, `faults-zombie`, `moves-both-ends`, `moves-hot-range`, `moves-planner-splits`, `moves-spare-a-node`, `moves-two-faults`, `moves-zombies`, `net-broken-link`, `net-client-link`, `net-deaf-successor`, `net-large-packets`, `net-long-partition`, `net-loss`, `net-one-way`, `overload-many-clients`, `quiet`, `recover-damage`, `recover-in-upgrade`, `rolling-restart`, `slow-all`, `slow-and-dead`, `slow-in-turn`, `slow-one`, `slow-two`, `stop-amid-faults` | passed |  |  |  |

**Not run then, for lack of time:** `grow-skewed`, `grow-time-ordered`, `many-ranges`, `moves-needs-snapshot`, `net-broken-link-of-five`, `net-far-apart`, `net-half-deaf`, `net-one-after-another`, `net-one-way-of-three`,
`net-random-links`, `overload-grow`, `overload-one-client`, `overload-redis` and `overload-retries`. At `7c65bdf` the older scenarios still had [the earlier test of evenness](test-changes.md#two-races-in-the-outside-checks-test-of-evenness).

These runs are not in the table:
- Each of the 14 new scenarios was seen to fail at `7c65bdf`, but two needed drafts. `planner-wakes` passed twice while all its rounds had load, which hides the bug. `disk-slow-election` passed with flushes of 100 to 200 ms.
  Its run in the table had 200, 300 and 400 ms. At 400 the disks counted as stalled, so it now has 200, 240 and 300; that form has not been run at `7c65bdf`.
- A draft of `clients-strangers` crashed before it started a node. The first start of the whole check gave the scenarios that need root a wrong network, and they ended at once.
- `clients-roles` passed at `90476df`, in a trial of the command.
