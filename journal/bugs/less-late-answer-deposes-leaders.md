# In an overload, one answer that was less late than the others deposed leaders

**How it showed.** An independent check overloaded three simulated nodes at 93 settings. In six, ranges held elections that they had not held before [late answers came to excuse only so much](late-answers-excuse-lost-appends.md).

**Cause.** A silence was measured against the last late answer of the follower's node. Answers that were late by 1 s and by 6 s came in turn, and each of the first kind ended the excuse for every range.

**Fix.** The greatest lateness counts, for 5 s.

**Cost.** A leader whose appends are lost, just as its followers' queues shorten, makes way up to 5 s later.

**Test.** The script `less_late_answer_deposes_no_leader`, and `TestALessLateAnswerHidesNoLaterOne`.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

Another paused both followers of a real leader for 0 to 10 s, and then dropped that node's large packets. In six rounds a large write succeeded within 2.6 s. No overload was tried.

The script passes at few other rates of writes, because of [another bug](full-queues-depose-leaders.md).
