# An old disk serves although a peer that saw it is up

**How it showed.** B was copied, and D then took C's place. Later B was restored, and it elected a leader with the removed C, although D was up and connected to both.

**Cause.** A starting store asks only the nodes that it knows of, and is disowned only when it dials a witness. When the witness dialed, it checked on one lane only, and told nobody.

**Fix.** The welcome on the heartbeat lane carries the history too. A witness sends its sightings to every peer that it connects with or refuses (`node/notes.go`), and the peer judges itself.
It does the same if a heartbeat reports less than an earlier one, as that of a machine rolled back with its memory would; that case has not been tried.
A node that cannot save its sightings now says so in `status`.

**Cost.** One small request each way when two nodes connect. 0.1.0 refuses it.

**Test.** `TestForgetfulVoterWhoseWitnessJoinedAfterTheCopy`, `TestAWitnessTellsAStoreThatDoesNotKnowIt` and `TestANodeThatCannotSaveItsSightingsSaysSo`.
