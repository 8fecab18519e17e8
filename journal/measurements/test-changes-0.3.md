# Changes to fault tests since 0.2.0, checked

A test may be replaced only by one as strict. If its promise is changed on purpose, or its mechanism deleted, the new test must be as strict about the new promise.
This is an independent check of what changed in existing tests, scripts, checkers and `.ci/` from 292dc0cd to 1fe2baff. It was made from the diff, and not from the authors' lists.
[Earlier changes](test-changes.md) have their own entry.

## Weaker without right, and tightened
| Commit | What was lost | Now |
|---|---|---|
| 5552612c | In the simulator a key could be late by the whole length of every freeze or slew, on any node. A slew of 8.3% on a node without a replica excused 100% of its time. The guarantees excuse only the leader's clock. | Only the clocks of the key's leaders count, by what they lost. |
| 5552612c | A node whose clock had once lost time was judged by when a request was sent, and probed with weaker vouchers, for the rest of the run. | That ends with its process. |
| cbc74a09 | The check of availability excuses a replica in doubt, and takes the product's word for that. In seeds, a needless doubt after a kill, or one that never ended, only made more excuses. | A start with its own disk and token must not be in doubt, and no doubt may outlast a run. |
| cbc74a09 | In `TestAPartThatIsBornFromACopiedLeftoverDecidesNothingAlone` the two sound nodes came back in doubt too, which can refuse the read by itself. | They are trusted, so only the copy is in doubt. |
| 60d02f5b | `expiry_is_barely_late` read 100 ms after the promised bound. It used to read at the bound. | It reads at both. Its kept bug needs the second read to be reported as `expires`. |
| 90783065 | A new fault reshuffled the deck of CI's chaos run, which deals about ten faults in its 90 s. Stalled disks, corrupt disks and the loss of a majority fell out of those ten, and `freeze` is the twentieth. | The job `chaos/rest` deals those four. It passed in its one run, on 4 cores. |

The two new checks of doubt were each seen to fail: with a token that names no boot, and with a doubt that never ends.
With the tighter checks, at 4fdda699, 3,200 seeds of `TestSeeds` and 1,600 of `TestDisasters` passed. Of 2,000 each, `TestCopies` failed seed 881, which is described below, and `TestBadPages` seed 1286.

**Seed 1286 is a key that is late by a whole outage.** It fails under the looser check of lateness too. All machines lost power 2 ms after a put with 8 s to live. One voter had a wrong date.
Another lacked only that entry, and told the new leader its age as 3.8 ms, counted from when that leader passed it on. Since c0498d19 the seed plays another run, and passes, which is no fix.
A voter has no receipt until its range has a deadline, so one that misses the range's first deadline cannot vouch for the outage. This script shows it, and ends with `get k: ok v`.
With an earlier key that has a time to live it ends with `get k: no`, as it should.

    cluster nodes=3
    drop to=n3 type=App
    put k v ttl=5m
    crash
    wait 10m
    step-date n2 by=-1h
    pass
    start
    get k

## Weaker, since the promise changed on purpose
| Commit | Change | Is the new test as strict about the new promise? |
|---|---|---|
| 60d02f5b, c11c8470 | "Never early" held with boot clocks that gain 1%, and now with 0.05%. Runs with more drift allow the excess. | Yes. A creep of 0.1% leaves no room for a margin of 1%, and the guarantees state the excess. Both kept bugs of the margin are caught. The price is that about 35% of the runs with 1% drift now have 0.05%, and so try leases less hard. |
| cbc74a09 | A range that needs a rebooted voter is excused while another voter is away. `TestForgetfulControlPowerCutWithOneNodeDown` is replaced. | Yes, with the tightening above. The new test demands the refusal, the explanation, the new value and the node's ID. |
| cbc74a09 | The tests of guards, suspects, the seal and witnesses' comparing are deleted. A fork is now found only by committed entries, a snapshot, or meeting the old disk. | The tests fit the mechanism, but the guarantees promised more. On real nodes, with an old disk trusted and then stopped, the voter that had the lost write came back: nothing was set aside, `status` did not warn, and the key read as before that write. 0.2.0 had a test that demanded the warning. The guarantees say so since 0c61dcd0. |
| 3fd56c25 | Three passing tests of the Redis guard are gone. A write can now pass a refusal that is held up on its way out, or one that the guard itself made and has not yet sent. | Yes. The history stays linearizable, the changelog has the step, and a model test demands exactly the documented bar over 500 seeds. The tests on real sockets remain, and now demand that a retry succeeds at once. |
| 3fd56c25 | The tests of recognizing go-redis, of `MULTI`'s error and of closing after phpredis's `SCAN` are replaced. | Yes. The real phpredis is tried too. |
| 7e942ce4 | `init` beside silent nodes, and clients during a restore, were demanded and are now refused. | Yes. Each test demands the refusal, and keeps its other assertions. |
| 488a2aad, fc84b197, 9768a59d, 426bba4e, 7ae0e1ec, 9c4caa4d | Tests of running beside 0.1.0 are deleted: ages, witnesses of clocks, `TestUnstamped`, the gate on times to live, unpaced sessions, and the kept bug `forward-restarts-age`. | Their mechanisms are gone. Writes without stamps must be refused, and old entries with ages must still be read. CI plays 3,200 fewer seeds for it. |
| cbc74a09 | The tests of range IDs' counters are deleted. | IDs are hashes, which seeds use too. A collision is a stated assumption. |
| c9dffceb | `e2e` under the race detector moved to `.ci/slow`. Timeouts of `go test` grew by ten minutes. | It runs the same tests, the 18 that were marked included. So CI no longer shows that each package ends within Go's default of ten minutes. |

Six expected failures became tests of a stated limit, and so demand less than they did when they failed: `GETDEL`'s lost value, a library's resend, `DBSIZE` during a slow sweep,
a survivor that nobody knows, lost stores that were not switched off, and a copy beside a rotten entry. Each asserts what the documents now say.
`tools/check` expects two silences that 0.2.0 already listed as open, each in named phases and under a limit of its own (9c4caa4d).

## As strict
- **`crash ... trusted` in nine scripts and two Go tests** (cbc74a09, 5e663e7c). It is exactly the old `crash`. The risk is the opposite one, that doubt hides a bug from a test that was left alone.
  `TestPowerCutsWithoutDoubt` plays the scripts both ways. With every crash of the Go tests trusted, only the three that are about doubt failed.
- **`TestAnUndecidedWriteIsNotGivenUpForItsStamp`** gained `trusted` after it had failed, so it was measured. Doubt is not the cause: the flood of 110 lies at the edge of the room for far stamps, as it did in 0.2.0.
  A first sample, which varied only the wait and so kept one draw of the dice, gave 7 failures in 60 against 0, and looked like a regression. With the draws varied too, these of 60 runs end as unknown:

  | Flood | 105 | 110 | 115 | 120 |
  |---|---|---|---|---|
  | 0.2.0 | 0 | 0 | 5 | 54 |
  | `crash trusted` | 0 | 0 | 6 | 49 |
  | `crash` | 0 | 1 | 7 | 48 |
- **A slewed node counts toward no majority, and its planner is excused** (5552612c, 0879f195). Only the new faults slew, so every old fault is judged as before. The excuse does not hide
  seed 881 of `TestCopies`, which is [an open bug](../bugs/rare-silences.md).
- **The kept bugs as named points** (694d846e). Of the simulator's 112, one went with its mechanism, one was renamed, and the others name the same promise, or the successor of the same script. All are caught.
  `clock-counts-time-twice` needs another script, since stamps make it harmless to `new_leader_keeps_clock`. Those of chaos were read, and not run.
- **Scripts with stamps** (2d0961b1). `forward_dies_with_its_connection` has another timing, and still fails with `loseForwards` emptied. `offer` keeps its stated rate.
- **Tests that had 32 cores and have 4** (a2650c3a). Seven of the 26 were tried on 4 cores against programs from before their fixes, and six failed as they should: unfinished TLS messages, unread locates, costly patterns,
  floods of lookups, refusals with long routes, and strangers' certificates. The seventh, a flood of handshakes, is an expected failure, and passed. The other 19 were not tried. No test lost its place in CI.
- **Salvage and the scrub** (6c68351c). All 141 tests are there, and differ only in names.
- **The split of `Replica`, the renames, and the budget for dials** changed only names in existing tests.
- **`tools/check`** (9c4caa4d, 3977df2f) is stricter: 0.1% for 2.1%, a grace of 1 s for 10 s or 2 minutes, the colon of `TRYAGAIN:`, and assertions where old disks only left notes. Upgrades and recoveries keep the old bounds.
- **Stricter:** `TestLateAnswersMakeFewDials` allows a third of the dials for each second, and the script of the frozen leader is a plain test (c0498d19).
- **The rest** follows a new name, argument, version or priority, and asserts as much.

## The check's own change to `/readyz`
`reboot-one-down` in `tools/check` first demanded that a node in doubt fail `/readyz` for as long as it cannot vote, as the manual said. It passes once only a voter that is down is awaited, on purpose, and the manual was corrected.
Someone who did not write the new check (`809626d3`) read it: it is weaker on that point, and stricter on what matters to a rolling restart, since another node is now killed as soon as the rebooted one is ready.

`grow-figures`, which is new, allows under 0.5% to have moved before any move has ended, where its first draft allowed none. That is what `status` prints as 0%, and 0.2.0 gave 67%.
