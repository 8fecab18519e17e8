# An old disk wears away the evidence by restarting

**How it showed.** A restored directory started 33 times while its witness was down, as a crash loop would. The witness then admitted it, and a confirmed write was lost.

**Cause.** A store kept 32 boots, and a history explains any sighting from before its first.

**Fix.** A store keeps 4,096, and still sends 32, which is all that 0.1.0 takes. It judges older sightings itself: those that it asks for as it starts, and those that [a witness sends](witness-is-not-asked.md).

**Cost.** `identity.json` can grow to some 300 kB.

**Test.** `TestACopyJudgesASightingThatItsPeersAreNoLongerSent` and `TestForgetfulVoterThatOutbootsItsWitness`.
