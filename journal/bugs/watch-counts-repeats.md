# `WATCH` counted a key again each time

**Who found it.** An independent check of the promises, at the edges of the limits. Watching the same 5,000 keys twice got "at most 8192 keys".

**Cause.** A connection kept a watch for each mention.

**Fix.** At the limit it drops all but the first watch of each key. Below it nothing changes, and so nothing costs more. The bytes of repeats still count toward the 6 MiB, so the 16,196th `WATCH` of one key is refused.

**Test.** `TestAKeyThatIsWatchedAgainCountsOnce`.

**Seen with it, once each, and left.** A transaction's limits count its encoding, so [exactly 3 MiB on one key is refused](limit-on-one-key-counts-the-encoding.md). `EXPIRE k 0` is refused on a full disk, although it deletes. The Redis port takes a time to live of over 200 years for 200, as libraries that mean "for ever" need.
