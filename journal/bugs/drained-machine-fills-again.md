# `drain --wait` says "can be switched off" of a machine that fills up again

**How it showed.** A draining node lost its log, retired its store and joined again. The command said that n2 was empty, while that machine took 6 replicas as n5.

**Cause.** The mark belonged to the store, and the command looked only at that ID.

**Fix.** A store that retires a draining one is draining too. The command also waits for any later store at that address, and fails if that one is not draining, as after a damaged identity or a wipe.

**Test.** `TestADrainingNodeThatRetiresItsStoreStaysEmpty` and `TestADrainDoesNotVouchForAMachineThatHasJoinedAgain`.
