# Simulating the control plane, and a script for every kept bug

## The problem
At `054a3ef` the simulator ran the shipped store, log and planner, but a stand-in of 161 lines took the place of everything around the
planner. The stand-in had its own reports, its own rule for a dead node, and no status at all. Several failures found on real
processes were in exactly the code that it replaced: the cluster was called healthy while ranges took no writes, a node that reported
but could not replicate was never replaced, and `dead-after` began again with each new planner. No seed could have shown them.

The second problem was in the evidence that the checks can fail. `internal/sim/testdata/bugs` keeps patches that put known mistakes
back. A review applied four of them at once, and `go test ./...` passed. Only particular seeds caught those four, and any change to the
code redraws every seed.

## Running the shipped code
The coordinator waits for the system range, and holds a mutex while it does. Reporting was spread over three goroutines. We weighed
three ways to run this code from one seed, and built only the last.

| Way | Why not, or why |
|---|---|
| Run package `control` unchanged under `testing/synctest` | That gives a fake clock, but the Go scheduler still orders the goroutines, so a seed would not replay. |
| Pass `control` a scheduler, with its own signals, mutexes and calls | The simulator would run every loop, but each `select`, lock and HTTP call in the package would have to go through the scheduler. |
| Move the decisions into code without goroutines, and write the timers twice | The timers are short and decide nothing. The store is already run in this way. |

Package `control/reporter` now decides what a node collects, what it sends, what it does with a reply or a failure, and in which term it
hosts the coordinator. The coordinator lost its `Run` loop, and takes its random numbers from its `Env`. One dependence on chance had to
go: a report listed its ranges in the order of a Go map.

In the simulator every process drives a reporter. Reports are encoded, and travel over links that the faults cut, delay and lose. The
process that leads the system range starts a coordinator, and drops it with all its state when the term ends. The coordinator's calls
that wait for the system range run one at a time on a coroutine. Its reads and writes are real requests to that range, so the history
check covers the roster too. Nodes join, drain and return from the dead through the coordinator.

These parts are still stand-ins: the timers, asking peers who the planner is, gossip while there is none, and the operator's connection.
A collection also reads the store at one moment, whereas a real one lets the loop run between its slices.

## The new checks
- **At the end, the status must match the truth:** healthy and even, with each node's true state, replicas and leaders.
- **The status is honest.** While faults stay in force, a client keeps writing to each range. Once a range has committed no write for
  10 s, no coordinator may say healthy. Also, a node that is called removed must have lost the voters that it had when its drain began.
- **A sick node is replaced.** A fifth of the runs end with one node crashed, paused, stalled, cut off or deaf to all but heartbeats,
  while the system range changes its leader at a fixed period between 1 s and `dead-after` (3 or 6 s). The node's voters must be replaced
  within `dead-after` and 15 s more, and no other node may be declared dead.

With only the first check, 3,000 seeds passed at once. So the shipped coordinator was right about nodes that are either well or gone
for long. The other checks were written before [the measure of health](health.md) landed, and failed as they should: in 1,000 seeds,
107 of 162 sick nodes were not given up on, and the status lied 4 times. (That first form required the node to be called dead. The
measure of health can replace a node's voters without that, so the check now asks for the replacement itself.)

## What they found
With the measure of health in place, 23 of 1,500 seeds still failed these checks. Nearly all had one thing in common, which no test on
real processes had tried: coordinators that last only a second or two. Each bug has a script that failed before its fix.

| What went wrong | The cause | The fix | Script |
|---|---|---|---|
| A crashed node was never replaced | A countdown was passed on only once it exceeded 2 s, and no coordinator planned until it had waited 3 s for the node | Pass on any countdown that peers confirm, and do not wait for a node that they cannot reach | `dead_after_spans_planners` |
| A sound node was declared dead | While a coordinator waited for one node, the countdown ran for all, and its successor took them for silent | Only an inherited countdown runs meanwhile, and every node gets 2 s to report | `sound_nodes_outlive_planners` |
| Nothing was repaired while an empty node was down | Such a node has no peers to speak against it, so each coordinator waited for it | Wait only one report interval for a node that holds nothing | `empty_node_delays_no_repair` |
| Healthy, with a range silent for over 10 s | Each new coordinator gave the range's leader a new grace | The status is not current until such a range has committed | `silence_shows_across_planners` |
| The same, after an election | An election ended an outage before any commit | The outage lasts until the first commit | `silence_shows_across_elections` |
| A voter of the system range was never replaced | Its leader needs 3 s for a verdict, and changes with the planner | A new leader of that range allows 400 ms, and the verdict is reported at once | `system_voter_replaced_across_planners` |
| No repair when the planner changed once a second | Nodes report once a second, so one of them met every coordinator just before its end | After meeting a new coordinator, a node reports again in half the time | `reports_keep_up_with_planners` |
| A node that still voted was called removed | Its drain was judged by a report from before the drain | Only news from after the drain began counts | `drain_awaits_current_view` |

Two of them, the election and the removal, were first found by reading. The removal then also turned up in one seed. Its first fix
spared dead nodes the wait for current news, and one seed in 20,000 showed that a coordinator which is cut off takes sound nodes for dead.

A limit remains. A coordinator learns the cluster from the nodes' reports, so one that lasts much less than a second may plan nothing.
The check does not go below one second.

The same runs found two ways for a range with a majority to answer late, neither of them in the control plane.

- In 2 of 8,000 seeds a leader whose appends were lost made way too late. Its clock ran 20% slow, and another fault had used part of
  the 5 s. It waited 2 s for acknowledgements and then a further 200 ms that is meant for a lapsed lease, which it now skips
  (`ignored_leader_needs_no_grace`).
- In 1 of 20,000 seeds two voters split the vote four times in a row, because their random waits ended within a round trip of each
  other each time. Now, if two replicas with equal logs ask each other for a pre-vote, the one with the higher ID gives up that try
  (`tied_candidates_agree`).

## Wrong guesses
- The first two reports of a sound node declared dead were the stand-in's fault. It asked one peer for the new planner and did not wait
  for the answer, where a real node asks all. A stand-in must be no better than the real thing, but it must not be much worse either.
- When repairs still failed at periods near one second, we guessed that no coordinator had heard all the nodes. A trace of each round
  showed that most had. The countdown was rounded down to half seconds, so a tenure of 1.1 s passed on only half a second. A young
  coordinator now rounds to 100 ms. Only the failures left after that were the kind that we had guessed.
- We considered drawing each period at random, which would have hidden the resonance with the reports. The promise says "however often",
  so we changed the reporter instead. Then 600 seeds passed in which every period lay between 1 and 1.1 s.
- Several scripts passed at first with their bug put in. In two, the handover to the sick node failed, which let the planner stay long
  enough. In another, a follower reported the split that the leader's lost report should have hidden. A script proves nothing until it
  has been seen to fail.

## A script for every kept bug
Running each of the 32 patches against the scripts alone showed that nine survived, and not only the four that the review had tried.

| Kept bug | The script that now breaks a promise with it |
|---|---|
| `forward-applied-twice` | `refused_forward_is_repeated` |
| `old-beat-confirms-read` | `quorum_read_needs_no_clock` |
| `read-across-split` | `leader_applies_split_last` |
| `replica-id-reused` | `abandoned_id_is_spent` |
| `retire-before-split-durable` | `removed_before_split_is_flushed` |
| `retry-answered-without-lease` | `deposed_leader_remembers_write` |
| `serve-before-caught-up` | `new_leader_catches_up_first` |
| `snapshot-drops-retry-record` | `retry_after_snapshot` |
| `truncate-before-flush` | `log_outlasts_unflushed_data` |

Each patch now names its script. Plain `go test` checks that every patch applies and that its script exists. `.ci/run` builds the
simulator with each patch and runs that one script, which for 32 patches took 13 s on five cores with a warm build cache. A script now
also runs its final checks after its output has differed, so most bugs are caught as a broken promise and not merely as a changed line.

## What a seed costs
These are CPU times over seeds 1 to 500, the mean of two runs, on a machine that was busy with other work.

| Commit | Milliseconds a seed |
|---|---|
| `054a3ef` | 33 |
| Just before the coordinator was added, with the faults for damage | 37 |
| With the coordinator (`f907294`) | 49 |
| With the new checks, and the other faults added meanwhile | 66 |

Seeds 1 to 20,000 took 3 minutes 37 seconds on seven cores of the busy machine, or 72 ms each, and simulated 253 hours.
After the last fix, seeds 20,001 to 40,000 all passed at `50b70f1`, and each of the 66 kept bugs was caught there by its script.
