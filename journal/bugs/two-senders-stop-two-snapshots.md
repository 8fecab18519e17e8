# Two senders each had a snapshot stopped

Status: fixed.

A range that stops committing stops the paced snapshot for its absent voter, and the leader remembers not to pace the next. But the follower offered one too, and it remembers nothing. Whichever offer
arrived first was taken, so brief stalls could stop one snapshot after another.

`brief_stalls_stop_one_snapshot` passed only because the leader won that race in its one draw. The log's new format added background jobs, which changed the draw. With 30 other draws, it failed 16 with either format.

A follower that has a leader answers an absent voter only with a rescue, and leaves paced copies to the leader. The script is unchanged, and passes all 30 draws.
The cost: a voter without data that its leader cannot reach gets no copy from a follower while the range does well without it. It could not have followed the log either.
