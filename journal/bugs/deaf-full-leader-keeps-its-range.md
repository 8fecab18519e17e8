# A full leader that heard too little kept its range, and refused every write

**How it showed.** In the simulator, with seed 7106968 at `a74ed661`, a range refused writes as disk-full for over 5 s, although two of its three voters were sound and had room. Its leader's disk had filled just as it stopped hearing that range's messages.

**Cause.** One follower had yet to acknowledge an entry, and so seemed mute. The other had yet to say that it had applied a change, and so was never ready to take over. A full leader whose transfer fails made way only if it could itself count on a majority with room.
This one could not, and so it tried again for ever. Nothing else deposed it, since it proposed nothing that the second follower could ignore.

**Fix.** It makes way if the voters that are not known to be full are a majority, and none is catching up. The same majority already decided whether it tries every successor.

**Why it is safe.** It only makes a leader step down, by the same path as before.

**Cost.** A range with a full leader and a lost follower holds an election if the transfer to the third voter fails, where it used to try again after a second. Reads wait for that election.

**Test.** The script `full_leader_hears_too_little`. `full_leader_stays_without_a_majority` guards the other side.

An independent tester tried a full leader that is deaf, half deaf or mute; one whose only live follower is slow, or far behind on a slow link; and disks that fill amid kills and pauses, also beside 0.1.0. It found no wrong answer, and nothing that the fix made worse. The first script fails without the fix; the bug itself was not reproduced on real processes.
The e2e tests of full disks, `tools/blockfault full`, `no-majority` and the `disk-*` scenarios of `tools/check` passed, but for the known failures of [`disk-old-image`](copy-of-blocks-votes.md) and [`disk-slow-election`](late-voter-needs-over-five-seconds.md).
