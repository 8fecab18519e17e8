# An idle range could keep a session for a whole retention after it was due

**How it showed.** In seed 91005952 at `5e5ccad4`, the nodes still kept 80 bytes of sessions three minutes after the last fault. No answer was wrong.

**Cause.** An idle range forgets by an empty entry, which came at least a retention of 68 s after its last entry of any kind. If a session's stamp was ahead, the first such entry came a little too soon for it, and the next 68 s later.

**Fix.** The entry comes when the newest session is due, though no sooner than a quarter of the retention after the last. What an entry forgets is as before.

**Cost.** None. No format changes.

**Test.** `TestASessionWhoseStampIsAheadIsForgottenWhenDue`. That seed passes too, as do 91023220 and 91043365, which failed alike.

**Independent test.** An independent tester read the change, and found no fault. The test fails without it.
Another wrote to three real nodes with stamps 30 s ahead. They forgot those sessions after 107 s, and after 159 s before the fix.
