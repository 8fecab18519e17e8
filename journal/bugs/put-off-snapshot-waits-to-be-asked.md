# A range without a leader waited 2 s more for a snapshot that had given way to its part's

**How it showed.** In seed 91007109 at `5e5ccad4`, a range with a majority was silent for just over 5 s. One of its two running voters had missed both the split that made it and a split of its own.

**Cause.** The other voter offered a snapshot, and then put it off, since the parts of a range go first. The part took 2 ms. But the offer was made again only when the receiver next said that it was absent.
That took the next campaign, which had backed off to over a second, and then the second for which a node waits for a split before it answers so.

**Fix.** A replica without a leader repeats an offer that it has put off, after the usual pause of 200 ms.

**Cost.** Five offers a second for such a range while its parts are being sent. No format changes.

**Test.** The script `seeder_offers_the_whole_after_its_part`. The seed passes too.

**Independent test.** An independent tester read the change, and found no fault. The test fails without it.
Another had a real node miss three splits, and return as one of the other two was killed. Writes were taken after 2.9 s, five times out of five, and no value was wrong. It took as long before the fix, so that shows only that it does no harm.
