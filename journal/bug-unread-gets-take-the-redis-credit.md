# A flood of large Redis gets has other clients' small commands refused

**Open.** No fix has been tried.

**How it shows.** 1,000 read-only Redis connections ask for values of 1 MiB, and never read. Another client's small commands at that node take 1 to 4 s, and some get `TRYAGAIN`.
That was seen with `--memory` of 128 and 512 MiB, on a busy machine. At 512 MiB, the code from before this release's fixes took under a second in two runs; which change slowed it was not found. Native clients are served, and memory stays within its limit.

**Cause.** The refusals are for lack of credit, or of time. All Redis clients of a node share its router's credit with the leader, and one queue for it, which is not fair among credentials.

**What would fix it.** To serve that queue by credential in turn, or to let cheap calls pass costly ones.

**Test.** `TestUnreadRedisGetsFailNoSmallCommand`, which is expected to fail.
