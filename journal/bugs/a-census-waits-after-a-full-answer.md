# A count of subscribers waited 2 s behind an answer that was exactly full

**Who found it.** CI. `TestACensusFollowsAnyChanges`, which draws its changes at random, failed once: "the cluster's subscribers are still being counted".

**How it showed.** A node that began to count, or had fallen behind, kept its copy of another node's subscriptions as partial for 2 s. `PUBSUB` got `TRYAGAIN` meanwhile. No count was wrong. No release had it.

**Cause.** An answer ends once it has 256 KiB, and then said that more was to come, even if that change was the table's last. The next question found nothing new, and so waited for a change.

**Fix.** An answer that has the last change is whole. It costs nothing.

**Test.** `TestACensusIsWholeAtOnceWhenTheLastChangeFillsAnAnswer` fails without it.
