# `/api/heat` keeps other clients out

**How it showed.** With 1,024 ranges between long keys, 64 read-only connections asked for `/api/heat?bands=1000000`. All tries of valid Redis clients failed.

**Cause.** That answer is as large as the one of `/api/ranges`, but 64 were made at once, as if it were small.

**Fix.** Four are made at once, as for `/api/ranges`.

**Test.** `TestFewAnswersThatGrowWithTheRangesAreMadeAtOnce`.
