# A voter skips its backlog although it has no room for the snapshot

Status: fixed.

**Who found it.** An independent test of [the fix that lets a voter skip](majority-waits-for-a-backlog.md). No release has the bug.

**How it showed.** One node of three had 350 MiB free, and a range of 234 MiB. It returned 40 MB behind over 100 Mbit/s, and another was killed.
It skipped, refused the snapshot, and stayed without data even when all three were back. Meanwhile its log reached its bound after 32 s, and every write failed.

**Cause.** An invitation used to follow the voter's acceptance of a snapshot, so it had room. One over a backlog comes first, and the leader asked only whether the disk was full.

**Fix.** Such an invitation names the range's size. The voter ignores it unless it would accept that snapshot as a repair, even with its log at the bound. It then takes the backlog.

| Rejected, on reading the code | Why |
|---|---|
| Judge by the voter's own copy, with no new format | The backlog may be what made the range large. Nor could the voter tell this invitation from one whose snapshot it has accepted and queued |
| Allow the room of a rescue | The snapshot stops being one when the third voter returns |

**What it costs.** A range waits for the backlog of a voter without that room, as in 0.3.0, which can take over 5 s. A draft of the script, with 6 s of entries, showed that.
No backlog is skipped before cluster version 0.4, since a voter of 0.3.0 would not decline.

**What is left.** The room is not set aside. Other ranges or programs may take it before the snapshot starts.

**Test.** The scripts `voter_without_room_takes_its_backlog` and `voter_without_room_for_a_log_takes_its_backlog` fail without the check.
On real nodes, one run each, the range was silent for 3.0 s with 347 and 560 MiB free, and for under 2 s with 700 and 1,590. It healed every time.
