# `GETDEL` can destroy a value that is far longer than its node expected (open)

**How it showed.** A connection sent 200 `GETDEL` that found nothing, and then 64 on values of 1 MiB, to a port with 16 MiB for its clients. It read nothing for half a second. Some got `UNKNOWN`.

**Cause.** [The room that such a write is promised](bug-getdel-drops-its-value.md) goes by the connection's earlier values, since the length is not known until the write applies. The reserve for longer ones is half the budget.
A retry after a change of leader also finds no value if later ones have pushed it out of the 1/32 of `--memory` that keeps them.

**What was tried.** The Redis port promised 1 MiB always. The test then passed, but a node of 256 MiB had at most 16 such writes in flight, however short. A few that waited for a silent range had all others refused,
each after holding up its connection for 1.25 s (`TestGetDelsThatWaitForASilentRangeStopNoOthers`). With no fault, pipelines of `GETSET` fell from 122,000 a second to 28,000, and 600 clients met a `TRYAGAIN`.
So an ordinary outage of one range would have spread to the others, and that was undone. It did nothing for a change of leader either.

**What is left to try.** A request could say how long a value it has room for, and the range could refuse it, changing nothing, if the value is longer. That is a new format of requests and entries, and must end the chain behind the write.

**Test.** `TestGetDelDestroysNoLongValueAfterShortOnes`, which is expected to fail.
