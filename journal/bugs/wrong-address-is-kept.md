# An address that was heard while there was no planner is kept for ever

**How it showed.** A node ran for 8 s with a mistyped `--advertise` while there was no planner. After the flag had been corrected, one peer went on dialling the wrong address.

**Cause.** An address from gossip overrides the listed one, and was dropped only when the listed one changed.

**Fix.** It is also dropped as soon as that node answers at the listed address, which is tried once a second.

**Test.** `TestAMistypedAddressIsForgottenOnceItIsCorrected`.
