# `FuzzMessage` fuzzed nothing

**How it showed.** With `-fuzz` it failed within a second, and so never tried anything else.

**Cause.** It encoded again a forwarded request of a later version, of which the decoder keeps nothing. A node refuses such a request, and never encodes it.

**Fix.** The test decodes such a message and goes no further with it. It then ran a million inputs without a failure.

**Test.** `FuzzMessage` has that input as a seed.
