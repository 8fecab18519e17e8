# A range in the middle of a move elected both its faulty voters in turn

**How it showed.** In the simulator, a joint range was silent for 5.6 s although the two voters that stay were sound.

**Cause.** A voter that saw a shorter log in a request for a pre-vote campaigned at once, even if it was one of the two that change places.

**Fix.** Such a voter keeps its place in the order. The two that stay are a majority of both sets.

**Test.** The script `changing_voter_keeps_its_place`.
