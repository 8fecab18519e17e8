# The promises of 0.3.0, checked from outside

An independent check, by someone who wrote none of the code, brought [tools/check](../../tools/check/README.md) up to date from the documents and the program alone.
[The list](../../tools/check/promises.md) has 71 promises, of which D48 to D56 are new. [Earlier versions' runs](independent-check-of-promises.md) are recorded apart.

## What changed in the check
| Change | Why | Strength |
|---|---|---|
| A cluster's first nodes all start with one list, before `init` | That is the documented way, and the list matters to `init` and to doubt | The same |
| A power cut takes the token and the boot ID. With root, each node has a boot ID of its own | A reboot does, and nodes of one machine take a shortcut with leases | Stricter |
| Two faults that struck together are healed together | A rebooted node need not be ready while the other is down | The same limits |
| A key may be 0.1% late, in place of 2.1%. Faults add 1 s, in place of 10 s or 2 min. `PTTL` must show the key's age, also after a restore | The documents promise it. Upgrades and recoveries keep their old limits | Stricter |
| A new node's refusal must begin `TRYAGAIN: ` | The colon is promised | Stricter |
| No command may be refused during an upgrade | 0.2.0 has them all | Stricter |
| `recover-in-upgrade` recovers with both releases, and finishes afterwards | `recover` leaves the version alone | Follows the promise |
| `disk-old-unseen` and `disk-old-image` must end with every key served | They only noted the count | Stricter |
| A restore is interrupted by its applied bytes, and clients must be refused | No client can see its first key | Stricter |
| `checks-can-fail` deletes the tokens, and the stranger of `clients-foreign-node` has no list | Otherwise the program prevents the fault | The same |
| Three silences are expected failures, each in one phase and up to 10 or 15 s | They are known issues. Their promises are printed as broken by an open bug | A whole run can pass |

## Trials, while the scenarios were written
These had one or two cores each in place of four, on a machine with a load of 40 to 310, at `832ae768` to `b7a496e5`. Of 32 that ended, 6 failed. None had a wrong answer.

| Failed | What happened | Whose fault |
|---|---|---|
| `reboot-one-down`, first | The node could not open its disk, which another node's mount namespace had kept shut down | The check's. Mended |
| `reboot-one-down`, second | `/readyz` passed on a node that was in doubt, and voted in none of its ranges | The program's, or its documents' |
| `expiry` | A gap of 5.2 s after all five nodes restarted, on one core | Not traced |
| `backup` | The paused node died of a SIGHUP, as the shell that had started the check ended | Probably the shell's. Later runs have a session of their own |
| `recover-old-copy` | The check waited for one survivor to be ready before it started the others | The check's. Mended |
| `grow-figures` | `requests_moved` was 0.0000002 | The check's, which demanded exactly 0. It allows what is shown as 0% |

## The new scenarios fail on 0.2.0
Nine were run with release 0.2.0 as the program, on one core each. All failed, each by the symptom that it aims at.

| Scenario | On 0.2.0 |
|---|---|
| `reboot-old-image` | An old disk and a node that was behind confirmed writes |
| `restore-race` | The restore overwrote confirmed writes |
| `init-whole` | `init` succeeded without a listed node |
| `expiry-outage` | Keys outlived their deadlines across an outage |
| `reads-unvouched` | A leader that was cut off served up to 64 reads by its own clock |
| `redis-paused-node` | Writes that had waited out a pause applied |
| `zones-crowded` | `wait` returned with 96 crowded ranges, and the next zone's stop silenced a range for 12 s |
| `volumes-missing` | Other ranges were silent for 8 s |
| `grow-figures` | Half of the replicas counted as moved before any move had ended, and the writes a second were off |

## Half of the check, at `6339ee26` and `e02f1c1f`
Seed 1, with 0.2.0 as the old program and the data in memory. The first seven scenarios ran at the first commit. **Each had two cores in place of four,** on a shared machine
with a load of 40 to 210. The checker's own sleeps ended at most 1.0 s late. The changed areas came first, and time ended the run.

**53 of the 107 scenarios ran. 49 passed, 3 had only expected failures, and one failed, and passed once the documents and its check had changed.** They recorded 19.4 million operations, with no wrong answer or lost write.

| Scenario | What happened |
|---|---|
| `reboot-one-down` | **Failed:** `/readyz` passed on a node in doubt that voted in no range. That proved to be meant, and the documents were corrected. The check demands that it fails for 2 s and then passes, and that with all nodes up another can be killed as soon as it passes. That version passed |
| `disk-slow-election` | [Expected](../bugs/late-voter-needs-over-five-seconds.md): gaps of 6.7, 6.0 and 7.8 s with flushes of 200, 240 and 300 ms, and 8.7 s with 200 ms and large packets lost. Both at 200 ms are longer than at `8a774be`, on four cores, where they were 5.05 and 1.2 s. That was not traced |
| `net-needed-is-late` | [Expected](../bugs/late-voter-needs-over-five-seconds.md): 6.6 s with a voter 1 s late |
| `moves-needs-snapshots` | [Expected](../bugs/majority-waits-for-a-snapshot.md): 10.1 s |

`expiry`, `backup` and `grow-figures`, which had failed in the trials, passed. That does not explain the gap in `expiry`.

Of the other 54, 22 passed in the trials. Seven of those passed again at `1fe2baff`, on one core each: `reboot-alone`, `reboot-old-image`, `restart-one-down`, `disk-old-unseen`, `disk-old-image`, `expiry-outage` and `checks-can-fail`.
**32 did not run:** every `overload-`, most `slow-`, half of the `net-` scenarios, four of `moves-`, `many-ranges`, `grow-time-ordered`, `disk-stall-two-busy` and three of `clients-`.
No scenario freezes or slews a clock, or sets a wrong date.

## The slow tier, at `2090029b`
One run of `.ci/slow` on 30 cores. Its 29 other jobs passed: the end-to-end tests under the race detector, the kept bugs of `chaos`, the abuses, and 2,000 seeds each of `TestCopies` and `TestBadPages`.
Seed 881 of the first had been redrawn, and its bug is still open. `tools/check` began after ten minutes, and **was stopped by hand** 19 minutes later, for lack of time, with 92 of its 107 scenarios ended. They recorded 37.9 million operations.

| Scenarios | Result |
|---|---|
| 87 | Passed |
| `disk-slow-election`, `net-needed-is-late`, `moves-needs-snapshots` | Silences of open bugs, as expected |
| `clients-give-up` | **Failed.** One call was refused as overloaded, and did not wrap the error of its context, which had ended by the time that the call returned. Not traced. Its answers were right |
| `disk-power-at-birth` | **Failed.** It wipes and starts three nodes one after another. The third, still in the old cluster, had called the other two, so `init` was refused a moment later although that cluster had gone by then. The scenario ended there. `init` has since learned to wait out the call of a member that has itself been wiped |
| 15 | Had not ended |

None showed a wrong answer or a lost write. Neither failure was run again.

## With five replicas, merges and backups of one instant
The list grew to 79 promises, and the check by eleven scenarios, all of which passed. `moves-needs-snapshots` passed without its expected failure, which is gone. `zones-crowded` sets `zone-dead-after`, and keeps its limits.
About half of the older scenarios ran, with seed 1, on builds from `6d5d48d8` on. They ran two at a time on four cores that other work shared, with their data in memory. None showed a loss or a wrong answer. These failed, and were not run again:

| Scenario | Build | What failed | What is known |
|---|---|---|---|
| `slow-two` | `b7fb4404` | Of two nodes stopped for 75% of the time, one was called slow after 6.5 s, and the other not in 20 s | In one run each, both led nothing after 7.8 s with 0.2.0, and after 10.0 s with `a6d7991e` |
| `slow-two` | `b7fb4404`, `a6d7991e` | `wait --even` returned while a node that was still marked slow led nothing | `status` excused it by name. Unlike `slow-one`, the scenario does not first wait for the mark to go, so this is probably its own fault |
| `slow-one` | `cdeb99fa` | A node stopped for 50% of the time kept its leaders for all 11 s | Another had lost its weight 11 s before, and peers waited 4 to 6 ms. The documented rules allow that. An idle machine may pass |
| `overload-large-values` | `b7fb4404` | A light client went 7.7 s without a write to one range. One small write took 6.4 s, and succeeded | The checker stood still for 0.33 s at most. With `a6d7991e`, on a busier machine, the gap was 25 s. Whether nodes with cores of their own do the same is not known |
