# A range whose majority needs a snapshot is down for the whole copy

Status: open.

**Mended, but for the cases below.** In those the outage ends with the copy, which [ignores the pace](needed-snapshot-is-paced.md), but that can take over the 5 s that are promised.

**How it shows.** A node returns after it has fallen behind the log in five ranges of 230 MiB, and another node dies. Over 1 Gbit/s, the last of those ranges is silent for about 10.4 s.
That is `moves-needs-snapshots` in `tools/check`.

**Cause.** A replica acknowledges entries only once it has the data that precedes them. Five times 230 MiB is 9.6 Gbit, so the link alone needs 9.6 s, in whatever order the ranges are sent.
In 5 s it carries 596 MiB, and less after an election. A faster link only moves that limit.
The number of snapshots counts too: on four cores, under 1,000 tiny ones arrived in a second. Ranges that have missed little [need none](busy-range-costs-quiet-ones-their-log.md).

**Fix.** The voter [acknowledges the log before it has its snapshot](../decisions/log-only-voter.md), and [a rolling restart waits for it](../decisions/catching-up.md).

**What is left.** The range waits for the copy:
- If the sender may have the only copy, since it has led with a bare log's help and heard from no voter with data since. That is on purpose.
- If a split or a step of a move is in the log, and has not committed.
- Once the voters without data on a node hold [all that its disk or memory allows](skip-lengthens-an-outage.md). Sending the busiest ranges first would put that off.
- If the voter has [a backlog](majority-waits-for-a-backlog.md), and no room for a second copy. By the code, also while it applies entries more slowly than they arrive. That was not tried.
- Until the upgrade to 0.3.0 is finished.

**Ways around a change that has not committed.** These were thought through, and none was built.

| Way | What stands against it |
|---|---|
| The leader drops the entry | The absent voter may have it, and win a later term. If that voter led, the entry may have committed already, and the others cannot tell |
| Its proposer wins a new term, and replaces it there | Only the proposer can know that it never committed, so this leaves out every failure of a leader. It would also win votes with an entry that it then drops, which Raft's proof and the checks for forks rule out |
| The bare log commits the split | Its log would be the only second copy of the parts' last writes. It would have to outlast the snapshot of the whole, until each part has had its own, and `drover recover` would have to read it for them. This seems the way to go, and needs a new format |

**Test.** `uncommitted_split_waits_for_a_snapshot` is expected to fail. The fix has the script `majority_waits_for_a_long_copy`. `restarted_sender_lets_a_voter_skip` and `restarted_leader_lets_a_voter_skip` have [a sender that has restarted](../decisions/log-only-voter.md#a-sender-that-has-restarted), which was such a case too.
