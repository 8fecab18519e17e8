# One state for each link

## The problem
A node measured each peer in six ways, and had eight reactions. Package `liveness` had over twenty predicates, and each caller mixed its own. Each had been added for one bug, and several only undid another:
a pardon undid shunning, and a limit on small packets undid their cost. On busy machines [the verdicts cascaded](../measurements/quarter.md).

## The design
- **One measure.** `health.Link` holds the counts of messages that heartbeats carry, and the round trips of probes. The planner's lateness and the ledger's distance are read from it too.
- **One state,** as of the peer's last heartbeat: `Up`, `Behind`, `Stuck` or `Down`. One table says what each may do. A queue counts only if it *stands*: every probe has waited for over 100 ms, through three heartbeats.
  So neither a pause nor a noisy host is a backlog, and no score is needed to tell.
- **One reaction.** A backlog ends one epoch of support. The next epoch is only for terms that the peer wins afterwards. Nothing lasting is denied, so nothing has to be pardoned.
- **One rule for packets.** A new connection keeps to small ones until a large probe has passed on another. A jam ends in a new connection, so both ends find out at once, also after restarts.
- **Probes follow traffic.** A link gets one for every two messages at most, and a node sends four in 7 ms, however many peers it has. A link without traffic gets a seventh as many.
