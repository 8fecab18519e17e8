# A full leader waited for ever for a successor whose disk had stalled

**Who found it.** The simulator, with seed 72011362 at `50ce3b88`.

**How it showed.** A joint range refused reads and writes as overloaded for 10 s, until the run ended, although two voters with room were a majority of both sets.
Its leader's disk had filled while it handed over to the new voter, whose disk had just stalled.

**Cause.** A full leader prolongs a transfer while some voter is catching up, which it judges by that voter's silence. A stalled voter's silence is excused, so it never grew.
[An earlier fix](full-leader-awaits-a-lost-successor.md) had dealt with only one of the excuses. The slack for starved nodes was suspected first, and had no part in it.

**Fix.** A voter is not catching up if its disk has stalled, if it has disowned the leader, or if it is full and sent nothing. The only excuse left is a snapshot on its way. The last two cases come from reading the code.

**Cost.** A call that times out at a new leader whose only lagging voter is one of those is refused as unavailable, and not as overloaded.

**Test.** The script `full_leader_awaits_no_stalled_successor`. The seed passes at its commit once a stalled voter is left out.
