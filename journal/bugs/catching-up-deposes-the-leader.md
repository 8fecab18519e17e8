# A leader was deposed again and again while the voter that it needed caught up

**How it showed.** One node of three returned 230 MiB behind in one range, over links of 75 ms, and the leader was killed. The new leader stepped down and abstained every few seconds, and the range was still down after 24 s.
Without that it is back after 11 s, which is what the entries take to arrive. No answer was wrong. A tester of the fix for [a trickling leader](trickling-leader-keeps-its-range.md) found it, and that fix had caused it.

**Cause.** A leader times each append from when it is sent. A new leader's first append carries its last entry, and a follower that is behind rejects it. The leader went on timing it until the follower had caught up all the way,
and after 2 s, with its probes answered at once, took itself for faulty.

**Fix.** A rejection ends the timing of what has been sent so far. It begins again with the entries that are sent next.

**Cost.** A leader whose followers keep rejecting its appends is judged by their silence alone, as before that fix.

**Test.** The script `catching_up_deposes_no_leader`. On real nodes the range was back after 11 s again, with no further election.

A tester of the fix read it, saw the script fail without it, and found nothing. The long catch-up was not run again on real nodes.
