# A script that writes to a range without a majority stops all commands on its first key

Status: fixed.

**Who found it.** An independent test of the core, on 0.5.0 with two of five nodes killed.

**How it showed.** Four clients' scripts had the key `queue`, whose range was sound, and `SET` an undeclared key in a lost range. Another client's `RPUSH queue` succeeded 2 times in 12 s, and got `TRYAGAIN` 5 times. With the key declared it succeeded 347 times.

**Cause.** A program left its queue only if a *read* was slow. A blind write or a watch reads nothing. So the run went on to its Commit, and the queue waited 2 s for that, at each retry.

**Fix.** Before a Commit that spans ranges, each of those must have answered a read of the batch (`Keys.reach`). One that has not is asked for a key, and a slow one sets the program aside as any read does.

**An option that was not built.** The queue could stop waiting for such a Commit after 250 ms. But a sound Commit of thousands of keys takes longer too, and those behind it would then change its first key, and starve it.

**Cost.** One round trip, for a program that writes or watches a range of which it reads nothing.

**What is left.** A range that is lost between that read and the Commit holds the queue once, for up to 2 s. One that answers reads and cannot commit does so each time. That was not run.

**Test.** `TestAWriteToALostRangeHoldsUpNoQueue`. In three runs of the tester's script `RPUSH` succeeded 482 to 515 times, never failed, and took 0.26 s at most.
