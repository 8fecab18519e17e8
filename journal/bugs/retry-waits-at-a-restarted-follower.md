# An old client's first write in doubt waits at a follower that has restarted

**Ended by [running beside one release only](../decisions/one-release-back.md).** Every write has a stamp, and ages are gone. The rest is as it was written while the bug was open.

**Open** only for a Go client of 0.1.0, or until the upgrade is finished.

**How it shows.** An independent tester let clients reach only one node of three, and killed and started that, three times. Of 17,072 writes of new clients, 2 waited out their 10 s and ended as unknown.
Without [the fix that causes it](frozen-node-outlives-its-witnesses.md), none of 17,957 did, and the slowest took 1.6 s. The error is true, and no write applied twice. But the range has a majority, and so should answer within 5 s.

It takes a session's first write, in doubt, in a range that has forgotten some session, from a client that cannot reach the leader, and a restart of the follower or the leader since it was first sent.
Other writes are served meanwhile. This one is retried until its deadline, and applies if its client comes to reach the leader.

**Cause.** No clock that the follower has heard can show that its own ran since the write began. So it forwards the write as of any age, and refers the client to the leader when the range refuses that.

**What was tried.** A follower that had heard no node before the write was made to trust its age, as a leader does. The write is then served. But a forgotten write applies twice if its client was frozen with that follower, which then restarted.

A new field could tell the follower that the attempt itself is fresh. That was not built, since it has the same flaw: in both cases the client reaches one node, whose clock agrees with its own, and the range knows nothing of the session.
A write that applies twice is worse than one that ends as unknown, so the wait stays.

**Fix.** A [stamp](../decisions/stamps.md) tells the two apart, so a follower forwards a write that has one as it is. That entry has the cost. For a write without one, nothing is left to try.

**Test.** The script `restarted_follower_forwards_a_retry`, which is expected to fail without stamps, and passes with them in `TestStampedScripts`. `TestARestartedFollowerDoesNotVouchForAnEarlierWrite` fails with the change that was tried.
