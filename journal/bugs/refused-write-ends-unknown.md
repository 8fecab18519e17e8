# A write that could not apply can end as unknown, and not as refused

Status: closed, as a stated limit.

**How it shows.** A write to a range without a majority ends as unknown if its node, or its client, is too busy to give or read the refusal in time. A write that is in doubt also ends so:
- if its range's disks fill, or its range splits and the old one is down;
- after 5 s, when memory for sessions is short.

Over 65,536 callers that retry at once, at one node, can keep their own client that busy.

Once, `disk-stall-two` of `tools/check` (seed 1515) saw one Redis write of 25 end so, 12 s after two disks had frozen. [That had a cause of its own, which is mended](stalled-majority-holds-a-write.md).

**Cause.** Without an answer, a client cannot know that its write was not applied. So the error is true, but the caller cannot simply retry.

**What was tried.** No fix is possible for a node that does not answer. The 5 s [now have a margin for drift](short-retention-lacks-a-margin.md).
- *Full disks.* A leader took a small write that was over 2 s old, and so probably in doubt, until half of the reserve was gone. In the simulator a put whose first attempt was held up then succeeded, where it had ended as unknown, and a new one was still refused.
  But only its client says how old a write is. One that claimed 3 s had all of 2,000 puts taken by full disks, which had refused all before. That spends the room that deletes need to free a disk, so it was not kept.
  An entry that only ends the doubt would be safe, but needs a new format in the log and in sessions, and was not built.
- *Short memory.* Ranges kept their sessions for the usual 68 s however short memory was, and new ones were [paced](new-sessions-pass-the-memory.md) six times more slowly in return. A node of 128 MiB stayed at 85 MiB, but took 199,000 writes in new sessions in 25 s against 676,000, and about 157,000 of those only filled its room.
  So any honest load of over about 2,000 new sessions a second would be slowed for good, and what nodes of 0.1.0 forward would be kept ten times as long. It was not kept.
- *A split.* Nothing was built. Only the old range knows whether the write applied: its entry may lie before the split in a log that the new range no longer has. To hand the sessions on [is unsafe, or has every split copy them all again](../decisions/sessions-and-splits.md#the-options).

**Test.** The one under "An old stamp". The script `busy_node_refuses_in_time` showed the first case, but passes in 30 draws of 30 and is a plain test: its client asks the range before it writes.
That does not help a write that has already been sent.

**An old stamp.** While memory is short, a write in doubt also ends as unknown if it got its stamp from a leader whose entries had waited for over 6 s, and commit afterwards. [That is mended once they have committed](leader-that-cannot-apply-tells-an-old-clock.md).
[Before then too](leader-that-cannot-commit-tells-an-old-clock.md), unless they advance the clock by over a minute, as in a range that was idle. A later stamp would be too far ahead if those entries were lost.
`TestALongIdleLeaderThatCannotCommitCostsAWriteOnlyARefusal` shows it.

**A late first heartbeat.** In seed 91053976 at `5e5ccad4`, a leader was paused for 15 s before it had heard one peer. The first heartbeat that it then read of that peer was 15 s old, and each of the 75 behind it looked like a stop of its own clock.
It added that time to the age of a new write without a stamp. Memory was short, so the write was refused as forgotten, and since one answer had been lost it ended as unknown. A write with a stamp has no age, and is not affected.
A real node must be paused between a peer's hello and its first heartbeat for that. No fix was built: those readings are just what a real stop gives, and to ignore that could apply a write twice.

**Closed in 0.5.0.** The error is true, and [a read after the write's deadline now settles it](../decisions/reads-after-a-deadline.md). Only the silent node is proved; full disks and short memory are the priced choices above.
