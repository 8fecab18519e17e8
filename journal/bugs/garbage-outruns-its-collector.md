# Garbage outruns its collector, which also never rests

Status: open.

**Who found it.** Two independent tests, of collections and at the limits, and a review.

**How it shows.** Hashes of 2 KB that live 2 s are made at 500 a second. Stored keys grow to 85,156 in 100 s, and 60,668 are left 45 s later. The collector does about 270 collections a second, where the nodes can make 9,400.
Lists that are pushed and deleted at 15 to 20 MB/s left 555 and 656 MiB in a minute. And one deleted list took an idle node with 400,000 keys from 0.02 to 0.06 cores for good.

**Cause.** The collector makes six requests in series for each dead collection, and then rests three times as long as its round took. Nothing slows those who make garbage. Its switch is never cleared.

**To do.** Watch, read and commit once for each page of the scan. Rest only for the keys that were left, slow the writers when it lags, and stop when there is none.

**Test.** `TestTheCollectorKeepsUpWithCollectionsThatAreDeleted` is expected to fail, with `-heavy-bugs`.
