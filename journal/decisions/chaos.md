# Faults on real processes

## The problem
The simulator runs the protocol, but not Pebble, TCP, the Redis door, the control plane or a node's start-up. `drover chaos`
runs all of them. It must work without root, and it must know enough to say when a range *had* to answer.

## How faults get in
A proxy in front of each node (`--advertise`) was the first idea. It cannot partition: control and client connections do
not say which node dialled them, so the planner and the Redis door would reach across every cut. Instead each node dials
*out* through a post of its own (`internal/tether`), if `DROVER_TETHER` names one. The same tether slows the disk and
reports each replica's descriptors and elections. It costs the node four calls, and nothing when the variable is unset.

The log waits for the tether *before* it writes. Stalling the disk and then killing the node therefore loses the unsynced
batch, as a power cut would. Other unsynced files survive, so this is no substitute for cutting real power.

## How the promises are read
- **Answers in 5 s**: a probe's silence counts only while one set of sound, mutually linked nodes is a majority of every
  voter set that the range had around then. A slow disk is no excuse. Every range has a probe, but some ask only every 1 to
  3 s, so a silence of up to 8 s can be missed there.
- **Refuses**: judged from 3 s after the last way to a majority was lost. "Unknown" is allowed only if some node is
  paused or stalled, or the door is cut off from one, since the request may be waiting there.
- **Linearizable**: a key is *violated* or *undecided*, and either fails the run. See [long-histories.md](long-histories.md).
- **Removed replicas**: every node is also read directly, because a real client soon stops asking a zombie. Votes are not
  observed; one that mattered would show as two leaders of a term, or as a lost write.
- Cuts are between nodes. The run's own clients reach every node.

## Can it fail?
`go test ./internal/chaos -run DeliberateBugs -bugs` builds nine broken programs, and each is caught under a promise that
it breaks. Two survived the first attempt:
- *Refuse with "unknown".* Each probe was still waiting on a request from before the fault, so none was judged. Writes
  that wait for no other were added, and catch it.
- *Report a stalled disk as healthy.* The longest silence was 0.8 s: a leader commits on its followers' syncs alone, so no
  promise is broken. It was dropped from the list.

## What it found
- **A table cut short stopped its node at every start** (seeds 11 and 12, disk faults only), instead of being taken for
  damage. The run itself passed, since it forgave a spoiled node for exiting; it no longer does.
- The test written for that, which harms every file in ten ways, showed that **a manifest that had lost its end silently
  undid durable batches**. See spaces.md.

After those fixes, seeds 21 to 24 ran for seven minutes each with every fault, on a machine that was busy with other work:
236 faults, 7,448 moves, 2,061 elections in a joint configuration and 2.0 million answered requests, with no violation.
The longest silence of a range with a majority was 2.7 s.

Runs of an hour found more: see [real-machines.md](../measurements/real-machines.md). With the new history checker and probes, all nine
deliberate bugs were caught at `280409d` and at `67ec55f`.

## Runs of an hour
On cloud VMs of 8 cores, two to a machine; q is `--reads=quorum`. Each failure is in [bugs.md](../bugs/early-bugs.md).

| Commit | Passed | Failed |
|---|---|---|
| `280409d` | 345, 245q, 445 | 446q |
| `5db0990` | 545 | 546q |
| `599c48e` | 345, 645q | 245q, 646 |
| `2da8346` | 345, 446q | |
| `9d871d4` | 701, 702q | |

The last two had 13,013 and 13,295 moves, 976 faults and 9.8 million answered requests between them. Their longest silences
were **4.7** and 3.1 s, so the 5 s has little slack. The fixes for 245q and 646 came later, and are in the runs below.
All nine deliberate bugs were caught again at `3949569`.

These ran after the changes to elections, reclaiming, the planner and sending, each once and on a VM of its own. All passed.

| Commit | Seed | Minutes | Answered | Moves | Faults | Longest silence |
|---|---|---|---|---|---|---|
| `57f073c` | 2101 | 5 | 422,358 | 1,303 | 43 | 2.2 s |
| `57f073c` | 2102q | 5 | 431,044 | 1,306 | 44 | 1.8 s |
| `19d9853` | 2201 | 60 | 4,939,276 | 13,944 | 515 | 2.8 s |
| `19d9853` | 2202q | 60 | 4,951,406 | 13,308 | 496 | 2.9 s |
| `588c192` | 2203q | 45 | 3,726,889 | 10,808 | 394 | 2.6 s |
| `588c192` | 3301 | 60 | 4,986,976 | not kept | not kept | 2.6 s |
| `f7247c6` | 3302 | 30 | 2,631,199 | 7,463 | 252 | 3.1 s |

All nine deliberate bugs were caught at `19d9853` and at `588c192`. None of these runs has the later change to a swamped
node's relief (`000da06`).

These ran after [turns were shared among cores](cores.md), side by side on one machine. All passed. Two earlier starts, of seeds 41 and 42, were stopped after a few minutes because the code had changed.

| Commit | Seed | Minutes | Answered | Moves | Faults | Longest silence |
|---|---|---|---|---|---|---|
| `7665ca7` | 41 | 60 | 4,992,735 | 13,903 | 478 | 4.0 s |
| `7917456` | 42 | 33 | 2,752,046 | 7,695 | 286 | 3.1 s |
| `7917456` | 43q | 30 | 2,415,292 | 6,021 | 241 | 3.5 s |

At `7917456`, the last change to the code, these nine deliberate bugs and the simulator's 32 were all caught, and its seeds 1 to 100,000 passed.

## Sick nodes
The first faults left a node either healthy or plainly out of action. These leave it running and reporting:

| Fault | What it does | Does it excuse a silent range? |
|---|---|---|
| `nearly-full` | One or two disks have no room for new replicas, for 30 s, under the faults that follow | No |
| `failed-reads` | 5 to 30% of one node's reads of its log and data fail | No |
| `rot` | Bits flip in the data files of two running nodes, which must heal and keep their IDs | Only where they are needed for a majority |
| `lost-appends` | One node's appends are lost while its heartbeats pass | Only where it is needed for a majority |
| `all-appends-lost` | The same on every node, for 18 to 20 s | Yes |
| `pin-limit` | A node restarts with a limit of 16 KiB on the log that a move may keep | No |

A run also asks for the status four times a second, and fails if that said healthy while a range had been silent for 10 s.
The first form of this check could not fail. It lost the appends for 12 to 15 s, but a probe's request lasts 8 s, and only a request that has
failed proves a silence. So it saw 8 s, and passed on code that was known to say healthy throughout. With the longer fault it reported 263
violations on that code. The result now says how many silences were long enough to be judged.

## Checks that judged nothing
At `127170b` two things were wrong. The deliberate bug `lead-on-without-a-majority` survived, and the 90 s run of `.ci/run` reported "0 judged without a majority" beside an "ok" for that promise.
We guessed that the second explained the first. It did not: they have separate causes.

**The bug no longer broke any promise that was checked.** A leader that is cut off proposes nothing and refuses each call after 0.5 s, whether or not it steps down, so its refusals were right. It used to keep the followers
that still heard it from electing another, and the check of availability caught that. But a node that hears nobody answers no probes, so its followers now [shun it](slow-nodes.md), and elect another anyway.
That explanation comes from reading the code. What remains of the bug is that the replica goes on naming itself as leader. The run already reads straight from each node, so it now judges the refusals of those reads:
a replica that has had no way to a majority for 3 s must not name itself. The bug's seed, faults and length are as they were. Only this promise now counts as catching it, since on an overloaded machine a slow failover once did.

**The seed never took a majority away for long enough.** Its one `kill-majority` lasted 0.1 s, and a request is judged only if it begins 3 s into such a fault. The checks of status and of overload were left to chance in the same way.

| Option | Why, or why not |
|---|---|
| Another seed, or longer faults | It changes the test, and the next new kind of fault would redraw the run again |
| A finale, after the run has healed | Chosen. The run so far is untouched, and no other fault excuses what the finale causes. It costs about 40 s |

The finale is a surge of 5 s, and then an outage. That kills one node and isolates another, and later kills both, choosing two that leave the system range its majority. A run with all kinds of fault now fails if any check
had nothing to judge, and a run with `--faults` prints "not tried" for such a check. A request also counts as judged only if it ended within the fault and had no excuse for an unknown outcome. Before, it counted in any case.

The same seed then judged 77 requests without a majority, 1,307 refusals by replicas that were cut off, 852,294 writes of a surge and 354 long silences, and passed.
A new deliberate bug, a status that calls every range healthy, is caught by the finale alone.
