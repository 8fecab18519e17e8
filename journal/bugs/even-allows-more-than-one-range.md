# "Even" allowed up to 5% more than one range of bytes

**How it showed.** In `clients-large-values` of an independent check, `status` said even while two nodes were off their share by 1,057,743 and 1,062,910 bytes. The promise allows one range, and the largest held about 1,052,672.

**Cause.** `Planner.Even` took the largest range from a histogram, and used the upper bound of its bucket. That this is what the check met is inferred, since its list of ranges was not kept.

**Fix.** If a node is off by an amount between the bucket's bounds, the planner finds the exact size (`largestRange`). Swaps already began at the lower bound, so they reach the stricter goal: 3,000 random layouts of a few very unequal ranges all became even.

**Cost.** While a node is in that narrow band, and also over 5% off its share, each status looks at all ranges.

**Test.** `TestEvenAllowsNoMoreThanOneRangeOfBytes`, and for the other side `TestEvenAllowsAllOfOneRangeOfBytes`.

A tester of the fix tried 4,000 more random layouts in the planner's model, with zones, and with tiny and empty ranges. All became even, and stayed so.
