# A write waits 3 s twice, and gets no answer within 5

**How it showed.** A change of timing redrew the seeds, and seed 31 of `TestLeasesAndExpiryAtFullDrift` found a sound leader that had said nothing about a write for 5.4 s.

**Cause.** One voter was down, and the other was starved and answered about a second late. The write waited in the leader's queue for nearly 3 s, for as long as a leader may hold one that is to wait for a commit.
Its entry then had 3 s more, counted from the proposal.

**Fix.** A proposal is also given up 4 s after its oldest write arrived. The client is told that the outcome is unknown, and retries under the same ID.

**Test.** That seed failed before, and passed with only this change. Later changes of timing have redrawn it, and no script has the scene yet. The simulator's check that nobody waits for 5 s stands in every seed.
