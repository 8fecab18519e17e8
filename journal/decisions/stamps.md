# A write carries a time on its range's clock

This supersedes the age in [sessions-and-splits](sessions-and-splits.md), for clients of 0.2.0 in a cluster whose upgrade is finished.

[A list of what a node leads](leads.md) saves most of the round trips that this costs.

## The problem
A range that has forgotten a session must still refuse its writes. It knew them by their age, which the client and each node on the way measured. A machine that is frozen with its clock
measures too little. Five fixes had machines witness each other's clocks, and left [two cases that apply twice](../bugs/stopped-clock-breaks-a-lease.md) and [one that waits in vain](../bugs/retry-waits-at-a-restarted-follower.md).

## The design
A write has a **stamp**, which is the same in all its attempts. The range counts its session as used no sooner than that, and refuses a write of an unknown session whose stamp is no later than the last use that it has forgotten.
So a write that has applied is either in its session or refused. That holds for *any* number, and needs no clock to be right.

A wrong stamp only costs. One that is too low is refused, which ends a write in doubt as unknown. One that is too high keeps its session for longer. So the client guesses, and errs high (`wire.Stamper`):
- Each answer to a write brings the range's clock. That never gains on real time, so the client counts on from it, for up to a minute.
- Without such a reading it first asks the leader. The question takes the write's credit and hands it on, and replaces the ping that a quiet connection needs.
- The leader tells the clock of its last entry, and not its estimate, since a restart can lose hours of that. It needs no lease, but a majority must have answered it within 5 s.
- The leader refuses a stamp that is over 125 s ahead. It [takes only so many](../bugs/far-stamp-ends-a-write-unknown.md) that are over 6 s ahead while a node of the range is far over its budget for sessions.

One more rule is the client's. A write that is still open must not have a higher stamp than a later one of its session, or it could apply after that had been forgotten. So a chain's stamps never fall,
and a chain that gives up on a read does not hand its session on.

Records and snapshots are unchanged. In an entry a stamp is a negative age. A node gives no reading and takes no stamp until the upgrade is finished.

| Option | Why not |
|---|---|
| A true reading, and no counting on | It would have to be under a second old, since a range may remember for only 6 s. Most writes to a large cluster would take two round trips |
| A reading that comes with a lookup | Lookups are answered from a map that is minutes old, by nodes that may have no replica |
| A reading of the first node's clock, which every client has | No round trip. But each range would keep a number for each node that it has ever had, and one false reading would shut out that node's clients |
| The client's wall clock | One client whose clock is ahead would shut out all others |
| Asking under the lease (built) | Where voters answer late the question waited for a round trip, and two scripts' writes ran out of time |

## What it costs
- **A round trip** before a write to a range from which the client has had no write's answer in the last minute. It touches no disk, and counts as a read in the metrics.
  Before the upgrade is finished it is refused, once a minute for each range, and counts as `unsupported`.
- About 5 bytes in each request, answer and logged write.
- A session is kept for longer by its stamp's lead: the time that the client's last write took, and 4% of the time since. After a restart that can be a minute.
- A leader that has yet to hear that the upgrade is finished refuses stamped writes until it does.

Pipelined `SET`s to a new cluster of three nodes, on four cores of a busy machine, ran at a median of 129,000 a second over ten runs (108,000 to 147,000), against 138,000 (93,000 to 163,000).
That is within the noise, and may hide a cost of some percent. Writes over many ranges, which ask more often, were not measured.

The witnesses and `replica/dates.go` are not consulted for a stamped write. They stay for old clients and unfinished upgrades, and a client still keeps its witnesses.

## How it is checked
In the simulator's seeds, a stamped attempt always claims to be new, as if its client were frozen. In half of them, every other client has no stamps. `TestStampedScripts` plays the scripts about retries again with stamps.
See also `sim/stamps_test.go`, `router/stamp_test.go` and `TestAStampedWriteAppliesOnceWhateverItsStamp`.

In 3,000 seeds, 68,334 operations ended as unknown, against 77,009 before, and 449 retries were refused as forgotten, against 782. 3,000 disasters passed.
So did 1,500 seeds that were changed for the purpose: memory was always short, and one stamp in ten was wrong, by up to 10 s early or 20 s late.

Another independent tester tried for wrong answers on real nodes. A client repeated 7,152 increments for 270 s, always as new, with stamps from an hour early to 199 years late, across kills, restarts of all nodes, splits and moves. None applied twice or was called moved after it had applied; without stamps, many were.
A model of every key saw nothing wrong in 440,000 commands under faults and floods of sessions. The tester did find that [an absurd age was read as a stamp](../bugs/absurd-age-is-read-as-a-stamp.md), and that [a large leader lets stamps fill a small follower](../bugs/new-sessions-pass-the-memory.md). `recover` and `restore` were read, and not run.

A later one ran them, with a Go client and Redis pipelines that kept incrementing new keys. There were nine recoveries of three to five nodes, some from a survivor that had been stopped or paused for up to 140 s and had missed splits.
Of 590,000 writes none applied twice or after a refusal, and every one that was sent after `recover` had returned succeeded and was kept. In a tenth run the paused node was found dead, with nothing in its log; two repeats did not show that, and its cause is not known.
After a restore into a new cluster at the same addresses, Redis clients wrote as usual. The old Go client applied nothing there, and failed with "no replica of the range can be reached". No span was recreated empty in these runs.

An independent tester tried order, availability and bounds. 18 scenarios of `tools/check` passed, among them every overload, and two million pipelined commands kept their order amid splits, kills and pauses.
Two regressions were found and mended: [a write behind a read was refused](../bugs/write-behind-a-read-keeps-an-old-guess.md), and [a late reading was dropped](../bugs/late-clock-reading-is-dropped.md). Half of those scenarios, and those commands, ran with the mends.
