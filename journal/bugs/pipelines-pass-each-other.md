# A pipeline's commands passed each other, and updates were lost

**Who found it.** An independent test of default settings, from a line of the manual. Every release had it.

**How it showed.** With no fault, no error and one range. `[WATCH version, GET stock]` lost a third of all commits. `[HSET account, DEL lock]` lost 5 to 21 updates in 8 s.
A worker popped a job whose data had yet to be written. A reader's pipeline saw time go back, although the writer used `MULTI` as the manual advised. Redis: none.

An independent test of the core found the same design's other fault. With 8 ranges of 20 down, a pipeline of `HSET` and `EXPIRE` waited for each in turn, and took 15.4 s, where one error within 2.5 s is promised.

**Cause.** The port ordered commands only if they shared a key. The manual said so, but programs written for Redis cannot know that they must read it.

**Fix.** A connection has one command under way at a time, and after a failure those behind it fail at once. What arrives together is sent as one. [one-order-for-a-connection](../decisions/one-order-for-a-connection.md) has the designs, and what pipelines have lost.

**Found on the way.** A leader's answer that a command is invalid reached Redis clients as `TRYAGAIN`, since a chain could not go on past it. It is now `ERR`.

**Tests.** `TestAConnectionsCommandsTakeEffectInTheOrderSentWhateverTheirKeys`, `TestAReadBehindAWatchComesAfterIt` and `TestAPipelineWaitsOnlyForTheFirstRangeThatIsDown` fail on 0.5.0.
`drover-lab chaos` now writes six keys in turn, and reads them backwards on another connection. With the old port that found 61 faults in a run of 10 s.
