# `SCRIPT FLUSH` left the scripts that were waiting to be stored

**Who found it.** An independent reading of [the change that brought them](scripts-of-redis-py-need-the-system-range.md). No release had it.

**How it showed.** A script that was loaded while the system range was down still ran after a flush, and was then stored.

**Cause.** The flush knew only of the cache and the system range.

**Fix.** It waits for an attempt to store one, keeps out the next, and forgets them all if it succeeds. One that waits on another node is among that node's copies in memory, which a flush leaves, and is still stored.

**Cost.** A node's flushes take turns. One gets `TRYAGAIN` if it has waited 1.25 s for that.

**Test.** `TestAFlushRemovesTheScriptsThatWaitToBeStored`.

**Why another node's is left.** That node took the load while it could not reach the system range. A flush just before the load and one just after it leave it the same things to find, short of trusting two machines' dates.
To drop the script would lose a confirmed load in the first case. To keep it costs only room, since a name always stands for the same source.
