# A transaction with exactly 3 MiB on one key is refused

Status: closed, as a stated limit.

**Who found it.** An independent check of the promises, at the edges of the limits.

**How it shows.** The manual allows 3 MiB of keys and values for one key. 16,384 puts with exactly that get `ErrInvalid`, at once, and change nothing.

**Cause.** `wire.Transaction.checkBytes` counts a bound on the encoding: 36 bytes more for each operation, and 20 for each condition. At worst, with 32,768 operations, that leaves 1.875 MiB.

**Why it is not mended.** Counting only keys and values is not safe beside 0.3.0. That release makes the same check as it decodes a request that a peer has forwarded, and takes a failure for a malformed frame, which has other ranges' messages too.
We read that in its code, and did not run it. The longest entry would also grow from 3 MiB to about 4.

**Not yet tried.** Taking the larger transactions only once the cluster is at 0.4.0. Both ports and the runner of scripts would have to give the check that version.

**Closed in 0.5.0.** It is a choice, and no proof: a gate and a longer entry would lift it. The manual now states the count, and `TestATransactionMayHaveThreeMiBOnOneKeyWithItsOverhead` checks it to the byte.
