# One `MultiPut` of large values gets itself refused

**How it showed.** A tester of the clients put 400 values of 1 MiB in one call, to three nodes on busy cores that had no other client. In 9 runs of 14 it ended half applied, as `ErrUnknown`.

**Cause.** It kept 48 puts open whatever their size. That is more than a client's credit, and a put that waits a second for credit is refused.

**Fix.** It keeps at most four values of over 64 KiB in flight.

**Cost.** On a long link such a call may be slower. That was not measured.

**Test.** `TestMultiPutKeepsFewLargeValuesInFlight`.

A tester of the fix took away the majority, and found that [the refusal came late](multiput-fails-slowly.md).
