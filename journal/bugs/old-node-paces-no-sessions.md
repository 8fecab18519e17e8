# A flood of new sessions at a node of 0.1.0 takes a small follower past its memory

**Ended by [running beside one release only](../decisions/one-release-back.md).** No node of 0.1.0 runs beside 0.3.0, and its test is gone. The rest is as it was written while the bug was open.

It is what is left of [a flood of new sessions](new-sessions-pass-the-memory.md).

**How it shows.** During an upgrade, a client used each session for one put at a leader of 0.1.0. A follower of 0.2.0 with `--memory 128MiB` took 223 MiB, where it may take 160.
An independent tester's flood of 30,000 writes a second was too slow for that: the follower took 105 MiB, and `verify` agreed.

**Cause.** The follower asks for a pace in its heartbeats, and 0.1.0 reads only that it is over its budget. That version keeps every session for its short retention, however many come.

**Fix.** None is possible in 0.1.0, which is released. Nor may the follower forget sooner than its log says: it would then apply a retry that the other replicas do not.
Upgrade all nodes, and until then give those that hostile clients can reach 512 MiB or more.

**Test.** `TestASmallFollowerOfTheFirstVersionKeepsFewSessions` is expected to fail. It does not run 0.1.0, but has a leader take writes without stamps and without a wait, as that version does.
