# A sound copy waits for ever for a voter that has been removed

**How it showed.** Seed 50233 of `TestCopies` left the system range without a leader, with all nodes up.

**Cause.** The copy's descriptor listed one voter that had been removed, and so said nothing, and one that had lost its data, and so had no descriptor to send. Only the new voter had that, and the copy took it for a learner and did not ask it.

**Fix.** A replica in doubt asks every replica that it knows of, or has heard from.

**Test.** `TestACopyAsksACandidateThatItDoesNotKnow`.
