# A range whose majority needs a snapshot is down for the whole copy

Status: open.

**Open.** The outage ends with the copy, which [ignores the pace](needed-snapshot-is-paced.md), but that can take over the 5 s that are promised.

**How it shows.** A node returns after it has fallen behind the log in five ranges of 230 MiB, and another node dies. Over 1 Gbit/s, the last of those ranges is silent for about 10.4 s.
That is `moves-needs-snapshots` in `tools/check`.

**Cause.** A replica acknowledges entries only once it has the data that precedes them. Five times 230 MiB is 9.6 Gbit, so the link alone needs 9.6 s, in whatever order the ranges are sent.
In 5 s it carries 596 MiB, and less after an election. A faster link only moves that limit.
The number of snapshots counts too: on four cores, under 1,000 tiny ones arrived in a second. Ranges that have missed little [need none](busy-range-costs-quiet-ones-their-log.md).

**What is left.** No change to the copy can meet the promise. The range would have to commit without it: a replica that waits for a snapshot would keep and acknowledge the log that follows it, and vote, but not lead.
That changes the protocol, and what `drover recover` may assume of a survivor, and a node of 0.1.0 could not take part. It has not been tried.

**Test.** The script `majority_waits_for_a_long_copy`, which is expected to fail.
