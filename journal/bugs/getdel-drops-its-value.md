# A healthy cluster deleted a value for `GETDEL`, and threw the reply away

**How it showed.** Of one pipeline of 200 `GETDEL` on values of 1 MiB, 65 got `UNKNOWN`, on idle nodes of 4 GiB. No key was left. Of 200 times `SETNX` and `GET`, 96 got `TRYAGAIN`.

**Cause.** There were four ways to lose such a value.
- The native port dropped any long answer once 32 MiB were queued on its connection, which all the Redis clients of a node share.
- Both ports dropped one for which they had no memory, and neither asked for any before the write began. With only the first mended, nodes of 256 MiB still lost 103 values of 200.
- A retry could not get a value of over 256 bytes. So a leader that changed, or seemed silent for 300 ms, lost those in flight. On three cores this load made the leader seem slow, and it was replaced, in about one run of five.
- One fetch brings 32 MiB for reads in the log, and nothing kept an entry or a batch within that.

**Fix.**
- Only a lack of memory drops the answer to a write.
- Such a write begins only once each port on its way has promised room for what the connection has lately had, or for 1 MiB at first (`quota.Promises`). Until then it waits, or is refused. What was promised is never dropped, and a longer value has a reserve.
- Every replica keeps the latest long results in memory, for retries (`replica.OldValues`). They are no part of the range's state.
- A read in the log whose retry finds no value is made again, unless commands have been sent behind it.
- An entry has at most 16 keys for reads whose values are not known to be short, and a batch 31.

**Cost.** Up to 1/32 of `--memory` for the results. While such writes are in flight, clients may hold up to three quarters more than their budget.
A node of 256 MiB begins at most 16 at a time for new connections, and one of 4 GiB 256; the limit fades over a connection's first hundred short values.
If that many wait for a silent range, those of other new connections wait too. [What was left has since been fixed](old-value-finds-no-room.md).

**Test.** `TestGetDelDestroysNoValueForWhichThereIsNoRoom`, `TestAReadWhoseValueWasLostIsMadeAgainUnlessThatWouldReorderIt`, and on real processes all of `e2e/pipeline_drops_values_test.go`.
