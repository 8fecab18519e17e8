# Thousands of blocking pops collapsed a queue

**Who found it.** An independent test at the limits.

**How it showed.** `BRPOP` on one full list took 9,520 jobs a second with 100 workers, 2,140 with 3,000, and 662 with 6,000. `RPOP` held 9,664. With 9,000 workers, 2,272 pops ended as `UNKNOWN` beside 2,206 that succeeded.

**Cause.** No pop may be sent for a client that has closed. For that, each open run had a timer that asked the socket every millisecond. A longer queue took more CPU, which made it longer.

**Fix.** The router asks just before each attempt, which is the only moment that matters, and the timer is gone. A timer of 100 ms gave 6,734 at 6,000 workers in the tester's trial, but would let a pop be sent that late.

**Figures.** On three cores that other work shared, 100 workers took 2,980 jobs a second, 3,000 took 2,525, and 6,000 took 1,281. No pop ended as unknown. From 1,500 workers on some got `TRYAGAIN`, as in any overload.

**Test.** `TestAPopThatWaitsForItsLeaderCostsNothingMeanwhile` counted 502 questions before, and allows 5.
