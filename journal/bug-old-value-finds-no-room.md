# `GETDEL` can destroy a value that is far longer than its node expected (open)

**How it showed.** A connection sent 200 `GETDEL` that found nothing, and then 64 on values of 1 MiB, to a port with 16 MiB for its clients. It read nothing for half a second. Some got `UNKNOWN`.

**Cause.** [The room that such a write is promised](bug-getdel-drops-its-value.md) goes by the connection's earlier values, since the length is not known until the write applies. The reserve for longer ones is half the budget.
A retry after a change of leader also finds no value if later ones have pushed it out of the 1/32 of `--memory` that keeps them.

**What is left to try.** To promise 1 MiB always would hold a node of 256 MiB to 16 such writes at a time, however short, and let one silent range stop them all.
Instead a request could say how long a value it has room for, and the range could refuse it, changing nothing, if the value is longer. That is a new format of requests and entries, and must end the chain behind the write.

**Test.** `TestGetDelDestroysNoLongValueAfterShortOnes`, which is expected to fail.
