# A node that restarts on a needed link that loses large packets silences its ranges for up to 7.5 s (open)

**How it showed.** An independent tester of [the fix for such a link](bug-jammed-link-times-out-twice.md) had one real node of three dead, and the link between the others dropping packets of over 1,400 bytes, under writes of 3 KB.
Once writes flowed again, one of the two was killed and started at once. The longest gap was 7.4 or 7.5 s in eight runs of eight, where 5 s is promised. On a sound link it was 3.4 s. No count was wrong, and the replicas agreed.

It was the same just before that fix. With builds from before [stamps](stamps.md) it was 4.9 to 5.7 s in five runs, and 7.4 s in one. What lengthened it was not traced.

**Cause.** By the code, the node has forgotten the jam, and its peer tells only of a timeout of the last 2 s. So it needs a timeout of its own, besides the election.

**What was tried.** Nothing yet. The peer could tell of any link that it keeps narrow. But it keeps one so long after it is mended, which halves what an overloaded link carries, and a node takes the news only from a peer whose heartbeat it has heard.

**Test.** `TestANodeThatRestartsIsToldOfANarrowLink`, which is expected to fail.
