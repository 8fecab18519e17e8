# A limited Go client learned other teams' keys from routes

**How it showed.** A review of the known limits. The manual said so, and told users to keep secrets out of keys.

**Cause.** A range begins at a key, and any client could look up every range. Refusals carry routes too. And a limited client could ask any range for its clock with any key,
which tells whether the range holds it, and so finds each bound by halving.

**Fix.** Such a client gets [routes that are cut to its grant](../decisions/veiled-routes.md), and the clock only with a key that it may read.

**Tests.** `TestRoutesShowALimitedCredentialNoForeignKey`, `TestALimitedClientFindsItsKeysAsGrantsAndRangesChange` and `TestVeiledRoutesLeadToEveryKey`.
