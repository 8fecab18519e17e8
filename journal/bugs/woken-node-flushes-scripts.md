# A node that woke from a pause ran a `SCRIPT FLUSH` whose client had left

**How it showed.** An independent test of the promises sent `SCRIPT FLUSH` to a paused node, left after 4 s, and loaded a script through another node. The first woke and deleted it, 4 times of 4.

**Cause.** Writes are tested for a pause when they are submitted. The reader carries out `SCRIPT` before that, and submits only the reply.

**Fix.** `SCRIPT FLUSH` is tested before it begins, and before each of its writes, since a pause may come between them. So is `SCRIPT LOAD`, which could bring back a script after a flush.
No other Redis command writes before it is submitted.

**Cost.** After a long pause both get `TRYAGAIN`, as other writes do.

**Tests.** `TestNoScriptIsFlushedOrLoadedAfterALongPause` and `TestAFlushOfScriptsEndsAtALongPause`.
