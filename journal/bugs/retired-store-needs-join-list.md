# A retired store rejoins only through `--join`

**How it showed.** The first node of a cluster had no `--join` list, and its log was damaged. It retired its store, and waited for ever, advising `drover init`.

**Cause.** It asked only the addresses in `--join`, although its `roster.json` named live members.

**Fix.** It asks those members too.

**Test.** `TestARetiredStoreRejoinsWithoutAJoinList`.
