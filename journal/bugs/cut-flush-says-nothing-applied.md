# A `SCRIPT FLUSH` that had removed some scripts got `TRYAGAIN`

**How it showed.** An independent test paused a node amid a flush. The reply said that nothing had been applied, but some scripts were gone.

**Cause.** A flush is a deletion for each script. Any error became `TRYAGAIN`, since the command is safe to repeat. A refused or unknown deletion did the same as a pause, and even a flush that had deleted nothing emptied the node's cache.

**Fix.** A flush that fails ends as `UNKNOWN` if any deletion may have applied. Otherwise it leaves the cache too. It costs nothing.

**Elsewhere,** by reading. `DELRANGE`, `FLUSHDB` and writes that go key by key count what has applied. A `SCRIPT LOAD` that gets `TRYAGAIN` can leave its script in the node's cache, or stored if a pause cuts it during an upgrade from 0.3.0.
That is unchanged, and so is [a load that waits on another node](flush-leaves-unstored-scripts.md). A name always stands for the same source.

**Test.** `TestAFlushIsRefusedOnlyIfItHasRemovedNothing`. The first case was not run again on real nodes.
