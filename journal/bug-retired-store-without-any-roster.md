# A retired store cannot be recovered if no copy of the member list is left anywhere

**Open.**

**How it showed.** A cluster's only node lost its log, `roster.json` and `roster-copy.json`. `recover` refused, although the data could be read.

**Cause.** A recovery takes from the list who must answer, which node IDs are free, and its own number.

**Fix.** [The second copy](bug-retired-store-without-a-roster.md) covers the loss of one. Going on with an empty list would bar nodes that are only down, and could use a recovery's number twice.
The list would have to be read from the kept system range, before the census. That was not yet tried.

**Test.** `TestARetiredStoreIsRecoveredWithoutAnyRoster`, which is expected to fail.
