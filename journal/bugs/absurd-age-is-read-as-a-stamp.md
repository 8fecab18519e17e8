# An absurd age is read as a stamp

**How it showed.** An independent tester's client spoke the native protocol, and sent 20,000 puts without a stamp that claimed to be about 292 years old. No shipped client does that.
In an unfinished upgrade `drover verify` then found that the replicas differed, whichever version led. In one run the replica of 0.1.0 had refused 1,731 puts that the others had acknowledged.
Among nodes of 0.2.0, some 1,700 sessions were not forgotten. None of that happened before [stamps](../decisions/stamps.md), which were never released with this fault.

**Cause.** Such an age overflows on its way into the entry, and any negative age was read as a stamp. That one was centuries ahead, and had passed neither the leader's limit nor the check of the cluster's version.

**Fix.** Only an age down to minus `wire.MaxStamp`, which is 200 years, is a stamp. One that has overflowed is below minus 283 years, and applies as it does in 0.1.0. To cap ages at the leader would not do, since a leader of 0.1.0 does not.

**Cost.** None.

**Test.** `TestAnAgeThatHasOverflowedIsNoStamp`. With the fix, the replicas of all three clusters agreed, and every session was forgotten.

Another independent tester repeated the case beside 0.1.0, and sent each node of the three clusters 20,000 more puts, to be forwarded, with ages from all of the 64 bits or within ten years of the overflow.
The replicas agreed, and so did their sessions' sizes. The test fails with the fix undone.
