# `DELRANGE "" ""` emptied a cluster that refused `FLUSHDB`

**How it showed.** A review of the known limits. Two unset variables in a shell script are enough.

**Cause.** `allow-flush` was [aimed at libraries that flush by habit](clear-of-a-cache-empties-the-cluster.md), and none sends `DELRANGE`.

**Fix.** A `DELRANGE` that covers all keys from `0` to `z` passes the same check. Open ends alone would have missed `"" "\xff"`, `" " "~"` and `0 zzz`.
To ask whether any key lies outside the span would refuse the deletion of its own prefix to a cluster's only program.

**What stays.** This guards against a mistake. Whoever may write every key can still delete them in two commands. So can Go's `DeleteRange`, of which a node sees only scans and transactions.

**Test.** `TestADelRangeOfEverythingIsAFlush`.
