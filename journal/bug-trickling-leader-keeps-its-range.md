# A leader whose appends only trickle through keeps its range

**Open.**

**How it shows.** A leader's heartbeats pass, but only two of its appends a second. The other two voters are sound, and yet a write gets no answer in 5 s. A seed of the simulator first showed it, with appends that a fault had held up.

**Cause.** A leader makes way after 2 s without an acknowledgement. Each late one begins that time afresh, however far behind it is.

**What was tried.** Judging a leader by the age of its oldest uncommitted entry was not yet tried. It must still stay if its followers are only slow.

**Test.** The script `trickling_leader_makes_way`, which is expected to fail.
