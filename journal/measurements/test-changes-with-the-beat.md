# An independent review of the tests that changed with the beat, refusals and shelves

Someone who made none of these changes read each test, checker and limit that was changed or deleted from `19bb477a` to `abf74c07`, and planted mistakes where in doubt.
Rows marked *read* had nothing planted, and were not run.

## One rule for weights, `cda0b302`
The old tests were run against [the new rule](../decisions/sitting-still.md). Most that fail ask for steps, or for lateness at twice the peers' delay. The rest are below.

| Test | Finding | Verdict |
|---|---|---|
| `TestAWeightFallsOnlyWhileOthersHaveRoom` | Its node at 170 ms was not late at all, so it passed without the check for room | **Repaired:** 350 ms. At the old 390 ms, a node now loses all its weight in an overload, by design |
| `TestReliefDoesNotRunAwayNearTheLimit` | Unchanged, but its delays of 3 s now lower no weight. It passed with a fall of 1 s and no cap | **Repaired:** also 8 s, with the same limits |
| `TestNoiseThatGoesFromNodeToNodeSoonLowersNoWeight` | Unchanged, but its 16 ms are no longer late. It passed with a wait of 1 s | **Repaired:** also 35 ms |
| `TestRelievingASlowNodeIsNoReasonToBeSlow`; a wait in `TestTheLoadThatASlowNodeSheds…` | Deleted, and doubled. The old forms pass | **Restored** |
| `TestBacklogsDoNotCascade` | Its last fall had 2 s, not one review | **Tightened** to the three that it needs |
| The test of relapses, deleted | A node that is slow only while it leads is now tried again after 19 s each time | Weaker, by design. No test of the package holds how fast a weight rises: 1 s for 12 passes |
| The kept bug `weights-have-no-budget` | It is a narrower mistake, and fails its new script. The old mistake still fails the cascade's scene | Accepted |
| liveness, "near its limit" | It now wants `Prompt`. No case then needed a swamped peer that still answers to be blamed beside busy ones | Accepted, with **a new case** for that |

**Two things that the old tests guarded are worse,** with inputs just beyond theirs:

| Scene | Old rule | New rule |
|---|---|---|
| Noise goes from node to node: 5 s at 19 to 35 ms, beside 6 ms | 3 weights fall in seven minutes | 20, one for each spell. The test's limit is 3 |
| Two of twelve nodes near their limit are late for 12 to 30 s | The weights' sum stays at 10 or more | It dips to 9.99. The test's limit is 10. Nothing runs away |

## Others
| Commit | Change | Verdict |
|---|---|---|
| `c5a167d2`, `13cbf819` | Three tests of the pace replaced, and new bands for late voters | Accepted. Five of six planted mistakes fail. None of the tests of the pace that we ran needs a standing queue to take back the haste |
| `cda0b302` | Three unanswered windows are 199 ms late, not 0 | *Read.* The design. The case of one pause is the same |
| `7487782f` | The simulator does not check leases of 0.4.0 in the third of seeds with refusals, at version 0.5 | Accepted. No node then reads by a timer. With the gate left out, its new script fails |
| `7487782f` | `bench failover` allows 0.5 and 1.5 s, not 2 | *Read.* Stricter |
| `2fa538bc` | A crowd is 30 clients, not 10 | Accepted. Ten are no longer quiet. It fails if all ask, and if none does |
| `2fa538bc` | `TestDamageThatAGetFindsIsHealed` waits for the finding | *Read.* The scrub is off, and the reads' checks are the same |
| `fea66cd8`, `a8271838` | `HoldWrites` is gone, and two known bugs lose their marks | *Read.* The same steps and expectations |
| `14385362`, `1d04911d` | The fuzz test and the tests of streams follow the loop | *Read.* The same assertions |
| `5d900652`, `1a46668b` | Harnesses also damage the files of shelves, and the audit checks more | *Read.* No change on Pebble. **The runs on shelves skip the e2e cases of damage to the system's keys and to two manifests** |
| `429db515` | On shelves, a twin replaces the test of a stalled ingestion | *Read.* The same steps, and it demands more during the stall |
| `fb27d0fd` | `scanOften` skips keys of the churn | *Read.* No older scenario records such a key |
| `433fdd3c` | Counts of cost | *Read.* All are lower |
| `797eaa38` | `TestAQueueIsServedInOrderUntilItStands` stands at 400 ms, not 150 | Accepted, as the new rule. Other tests fail with 150 ms, with 900, and with 400 for a queue that has refused calls |
| `74a461b6` | A sweep of a leader's death is twice as wide, a recovery's damage reaches later parts, and a known bug loses its mark | *Read.* Each includes the old cases, with the same expectations |
| `60319c4d` | A queue that must not depose its node stops at 1.4 s, not 3 | Accepted, as the new rule. It still fails if every late node counts as stuck, and its new twin fails without the rule |
