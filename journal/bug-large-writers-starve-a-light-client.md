# Writers of large values starved a client with small ones

**How it showed.** Beside 100 clients that wrote values of 1 MiB, an independent check's light client got no write into some range for all 13 s of the overload.

**Cause.** A call may be sent with any credit at all. So each large writer had fifty times its share in flight, while the light client was held to the share itself, which was one write.

**Fix.** The pool counts what its connections overdraw, and adds half of the average to every share. A held-back refusal still goes by the bare share.

**Cost.** Up to half as much again may be in flight during such an overload.

**Test.** `TestSmallCallsGetAShareLikeLargeOnes`, and `overload-large-values` of `tools/check`.
