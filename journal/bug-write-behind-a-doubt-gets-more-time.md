# A Redis write behind a doubt could take 5 s

**How it showed.** An independent tester of [the fix that makes such a write wait](bug-write-behind-a-doubt-is-unknown.md) let a range's majority run for a few milliseconds every 1.7 s. In one round of two, 51 replies took from 2.9 to 5.0 s.

**Cause.** By reading: an unsent command gets its time anew whenever one before it is answered. The read that ends a doubt counted as such a one, although no client had sent it.

**Fix.** That read renews nobody's time. A write that has under a tenth of its time left when the read ends is refused, since it would probably end as unknown.

**Cost.** That refusal.

**Test.** `TestTheReadThatEndsADoubtGivesAWriteNoMoreTime`. Eight more rounds of the tester's cases had six replies of up to 4.2 s without the fix, all in one round. They had none with it, nor at `8c3a1d7`.
