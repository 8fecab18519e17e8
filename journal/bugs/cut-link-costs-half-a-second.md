# With one link cut, each call across it took half a second

**How it showed.** An independent test of the core cut the link between two of three nodes. For as long as that lasted, a `GET` at one of a key that the other led took 504 to 511 ms, and a script 1.8 s. 0.3.0 does the same.

**Cause.** A router that cannot reach a leader has a follower forward, but sends one call in 100 ms unforwarded, to learn of a new leader. Under a light load that is every call.
The sound follower named the same leader, and the call went on to the next replica. That was the router's own, which had no leader, and held it for 500 ms.

**Fix.** A follower that names a leader which the router cannot reach is asked again, to forward. And until some node has forwarded for the range, a node asks its own replica last. Otherwise the first call to each range would still wait.

**Cost.** None in messages: the second attempt only goes to another node.

**Tests.** `TestAFollowerThatNamesAnUnreachableLeaderIsAskedToForward` and `TestANodeThatCannotReachALeaderAsksItsOwnReplicaLast`.
