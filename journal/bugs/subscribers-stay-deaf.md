# Subscribers stay deaf after their node's restart

Status: fixed.

**Who found it.** An independent test of real Redis software.

**How it showed.** ioredis and redis-py connected again to a node that could not yet reach its peers, and repeated `SUBSCRIBE`. It got `TRYAGAIN`. They reported that once, and heard nothing ever after, on an open connection to a healthy node.

**Cause.** Libraries repeat `SUBSCRIBE` only on a new connection.

**Fix.** It waits until the node can read the log. After 15 s, or if the node is stopping, the connection is closed instead. `LOADING` would be an error like any other to those libraries' subscribers.

**Test.** `TestASubscriberThatCannotBeServedWaitsAndIsThenClosed`.
