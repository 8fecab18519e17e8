# A pipelined scan passes a write that got `TRYAGAIN`

**How it showed.** A tester of the clients sent `SET k new` and `RANGE k l` together, while the range had no majority for about 2 s. The replies were `TRYAGAIN` and an empty list, so a client that sent
only the refused command again had a scan without its own earlier write.

**Cause.** The scans that waited for a write were failed with it only if it ended as `UNKNOWN`.

**Fix.** They are failed after `TRYAGAIN` too, as a `GET` is.

**Cost.** None.

**Test.** `TestAScanDoesNotPassAWriteThatWasRefused`.

A tester of the fix ran the first case again, and saw the test fail without the fix. That found nothing.
