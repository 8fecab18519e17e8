# A blocked command answered nil, although its element had been confirmed long before

**Who found it.** Two independent tests, one of the Redis port and one of the core, within minutes of each other.

**How it showed.** Clients waited for 12 s on a node that was cut off, or paused. Their elements were confirmed through another after 0.5 s. `BLPOP`, `BLMOVE`, `BZPOPMIN` and `XREAD` all gave nil, and `BLPOP key 0` gave no error in 30 s.
With no fault, beside a client that waited for 10,000 keys, 10 of 10 `BLPOP key 1` gave nil 0.8 s after their push. A loop of `XREAD` from `$` skips those entries for good.

**Cause.** Nil rested on the run at the start, and on the silence of polls. A poll that failed was dropped, and with many keys a poll comes only every few seconds.

**Fix.** When the time is up, the command reads its keys. It runs if they have something, gets `TRYAGAIN` if they cannot be read, and otherwise nil.
A key whose polls go on failing wakes its waiters to that error. One failure is not enough, since a poll that was under way in a pause of the node fails too.

To run the command itself at the end would be simpler. But that is a commit for every idle worker at every timeout, and can end as `UNKNOWN` for nothing.

**Cost.** One read for each key at each timeout. A worker that waits without a timeout now gets an error in an outage of over about 4 s, where it used to hang.

**Tests.** `TestABlockedCommandLooksOnceMoreBeforeItAnswersNil` and `TestABlockedCommandFailsIfItsKeyCannotBeRead`.
