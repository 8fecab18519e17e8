# One long sync kept an ignored leader in office for 4 s

**Who found it.** CI, in one run of `TestTwoSlowDisksElectALeaderInTime/lost_appends_300ms`. With six copies of the test on five cores, it failed 19 times of 30, and took up to 6.5 s.

**Cause.** The leader whose appends were lost stepped down after 3.7 to 4.2 s, and not after 2. Three things added up.

- A young log's file doubled from a few sectors, so it grew often. A batch that grows it takes two syncs, here 600 ms, and the disk counts as stalled for a moment.
- The stall wiped that voter's silence. It was then given a second in place of two only if the other voter ignored the leader at that very moment.
- The long sync became a `Link.Delay` of 1.2 s, which excuses three times as long. Heartbeats kept renewing it from the last probe's answer. Probes follow writes, and there were none.

**Wrong guesses.** Split votes, or the ignored leader winning again. The traces that were read showed no wasted term.

**Fix.** A file grows by 256 KiB from the start, unless room is scarce. The shorter allowance applies whenever the other voter comes to ignore the leader.
A sync counts as a delay only if the usual 2 s would not do, and then the link is probed until it has none.

| Case | Worst before | Worst of 24 after |
|---|---|---|
| Lost appends, 200 ms | 3.6 s, of 6 | 3.7 s |
| Lost appends, 300 ms | 6.5 s, of 30 | 4.4 s |
| Kill, 300 ms | 3.8 s, of 6 | 3.5 s |
| Kill, 400 ms | 4.7 s, of 6 | 4.3 s |

What is left is [arithmetic](late-voter-needs-over-five-seconds.md): 2 s or 1.2 s to notice, and then four steps of up to two syncs.
A new leader also refuses a write that has waited 500 ms for its first entry, and the client's backoff cost up to 160 ms in the traces. That was left alone.

**Cost.** A new log takes 256 KiB at once. A peer whose last sync took over a second gets a probe with each heartbeat.

**Test.** The script `brief_stall_keeps_no_ignored_leader`, and `TestALongSyncIsADelayOnlyIfItNeedsTheTimeAndIsThenMeasuredAgain`. The step of growth has no test of its own.
