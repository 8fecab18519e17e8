# A Redis write behind a doubt could take 5 s

**How it showed.** An independent tester of [the fix that makes such a write wait](write-behind-a-doubt-is-unknown.md) let a range's majority run for a few milliseconds every 1.7 s. In one round of two, 51 replies took from 2.9 to 5.0 s.

**Cause.** By reading: an unsent command gets its time anew whenever one before it is answered. The read that ends a doubt counted as such a one, although no client had sent it.

**Fix.** That read renews nobody's time. A write that has under a tenth of its time left when the read ends is refused, since it would probably end as unknown.

**Cost.** That refusal.

**Test.** `TestTheReadThatEndsADoubtGivesAWriteNoMoreTime`. Eight more rounds of the tester's cases had six replies of up to 4.2 s without the fix, all in one round. They had none with it, nor at `8c3a1d7`.

**Independent test.** By reading, and by [the whole check](../measurements/independent-check-of-promises.md) at `8958266`; no load was aimed at this change. The new refusal meets only a head that is unsent, and ends all behind it, so it can neither refuse a write that may have applied nor let one pass. No hang was found, and no refusal before nine tenths of the time.
That tester saw one more way, which a test then confirmed. If the key's value is over 256 bytes and that read is sent again after it has applied, it gets `ValueLost` and starts afresh. No command had then ended, and `conclude` renewed the time of all that waited.
Now a head that starts afresh renews it only if a client sent that head. `TestTheReadThatEndsADoubtGivesNoMoreTimeIfItsValueIsLost` fails without that. It was not tried on real nodes.

**Independent test.** The test fails if that read renews the time, but passes without the refusal of a write that has under a tenth left.
On five real nodes, 48 connections appended for 100 s while majorities were paused, and let run for 2 to 100 ms at a time. Of 56,000 replies 488 were `UNKNOWN`. No lone command took over 2.7 s, and no write was lost, repeated or out of order.

**Independent test** of the lost value. Its test fails without that change. On five real nodes, 40 connections appended to values of over 256 bytes for 70 s while majorities were paused. Of 131,000 replies 184 were `UNKNOWN`, none took over 2.52 s,
and no write was lost, repeated or out of order. Nothing shows whether a read did lose its value in that run.
