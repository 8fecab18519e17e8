# A retired store whose `roster.json` is damaged cannot be recovered

**How it showed.** A cluster's only node lost its log, and one bit of its `roster.json`. `recover` said that it belonged to no cluster, and `init` was refused. With `identity.json` and `roster.json` both gone, `init` succeeded, over the data.
In a larger cluster the census left such a node out without a word, unless a peer had sent it a list.

**Cause.** That file was the only record of the cluster's nodes and of its earlier recoveries.

**Fix.** The list is also saved as `roster-copy.json`, which is read if the first is not sound. A recovery that reaches a retired store with no list at all fails, and says how to give it one.

**Cost.** A new file, which 0.1.0 ignores, and one more sync for each change to the list.

**Test.** `TestARetiredStoreIsRecoveredDespiteItsRoster`, `TestASavedListOutlastsEitherOfItsFiles`, `TestARetiredStoreThatHasNoListIsNotPassedOver` and `TestANodeWithoutAnyRosterIsGivenOne`. [What was left](retired-store-without-any-roster.md).

A tester of the fix read it for variants, undid a part of it to see a test fail, and ran its test on real processes twice on a busy machine. That found nothing.
