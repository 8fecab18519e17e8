# A kill at 70% of the peak failed thousands of reads as overload

**How it showed.** Three nodes with a core each had 4,096 ranges, and took 79% gets and 21% puts of 1 KB from one Go client. A study of 0.4.0 killed one at 70% of the peak, and saw 7,241 to 21,404 failed calls in 10 kills of 18. All were gets.
With reads rebuilt, a kill at 88,000 calls a second still failed 23,640, each after 1.0 s.

**Cause.** There were two.
1. A follower holds a read until its range has a leader. Those reads took the connection's credit, and the next ones queued. Only writes could tell [a silent range](../decisions/ledger.md) from an overload, so the queue of reads was taken to stand, and refused them after a second.
2. A range's calls were given their time anew when it was *served*. But its silence also ends when all that was in flight is *refused*, as when the follower names the new leader.
   The calls behind those then looked a second old. The whole queue began to shed, and refused whatever had waited 150 ms. Writes had this fault too.

**Fix.** The rule for silent ranges holds for every kind of call, and the switch that kept it to writes is gone. However a silence ends, its calls have not waited for credit until then.

| One kill in each run, on a shared machine | Calls a second | Failed | Longest silence, s |
|---|---|---|---|
| Before | 52,000; 88,000 | 0; 23,640 | 1.7; 2.1 |
| Reads may be silent | 50,000 to 59,000, four runs | 0 | 1.7 to 1.9 |
| The same | 72,000, two runs | 7,756; 13,071 | 2.0; 2.2 |
| And a refusal gives time anew | 72,000; 80,000; 88,000 | 0; 0; 0 | 1.8; 2.3; 2.0 |

The peak was between 72,000 and 125,000, by what else the machine did. We had guessed that the first change was all of it, and the second row agreed. Only a higher rate showed the other cause.

**What it costs.** A read of a range whose last read is 200 ms overdue can wait up to 200 ms more, if it is not the first to come.

**What it does not mend.** Two nodes that cannot carry the load still refuse the excess. So it was when a second node was killed while the first, just back, led nothing: that moved half of all leaders.

**Tests.** `TestNoReadFailsBecauseItWaitsForAnElection` and `TestCallsAreNoOverloadWhenARefusalEndsTheirRangesSilence`.
