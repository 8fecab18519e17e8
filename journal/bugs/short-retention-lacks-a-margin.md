# A write in doubt could end as unknown before its 5 s were over

**How it showed.** While memory for sessions is short, a lost answer is to be recovered for 5 s. One seed of the simulator saw a write end as unknown after 4.7 s.

**Cause.** The range kept idle sessions for exactly 5 s. But the client, a node that forwards and the leader each add 3% to a retry's age, for the drift of their clocks.
A write that had never arrived then seemed older than another session that the range had just forgotten. The usual 60 s have a margin for that, and the 5 s had none.

**Fix.** The range keeps them for 6 s. The leader writes that time into each entry, in whole seconds, so no format changes. A leader of an older version still says 5 s, so the check for a stopped clock still begins there.

**Cost.** A node that is over its budget for sessions holds up to 20% more of them. The limit beyond which it refuses to keep more results is as it was.

**Test.** The script `retry_just_before_forgetting`.

**Independent test.** One node of 0.1.0 ran beside two of this build, and two beside one, over their budget for sessions, while each in turn was paused for 4 s.
Short-lived clients made a million increments in each run. None failed, the sums were exact, and `verify` agreed after each pause and at the end. The script fails with 5 s.
