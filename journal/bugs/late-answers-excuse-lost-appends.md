# Late answers for other ranges kept a leader whose appends were lost

**How it showed.** An independent check lost one node's large packets while the other two had slow disks, and a write waited for all 14 s of the fault. The simulator showed a silence without end that fits it; that it was the same one is not proven.

**Cause.** A follower's silence was excused for as long as its node acknowledged anything over a second late, for any range.

**Fix.** A late answer excuses a silence of only three times its lateness.

**Test.** The script `late_answers_excuse_no_lost_appends`.
