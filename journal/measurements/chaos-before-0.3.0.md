# The record of `chaos` before 0.3.0

These are all the runs that [the journal](../decisions/chaos.md) [records](../measurements/real-machines.md), up to `054a3ef`. Four more did not start, and two were stopped by hand.

| Runs | Passed | Failed or ended early | Why |
|---|---|---|---|
| The first ones, of a few minutes | 6 | 0 | Two of them met a bug that the check of that time forgave |
| At `b36884d` and `aad676d`, 5 to 31 minutes | 0 | 8 | A port that was taken, and a crash at start. Two also left a refusal undecided |
| At `ad83c1d`, 6 and 37 minutes | 6 | 4 | Three failed the check of a key's history. In one, a range stayed down |
| One hour | 14 | 4 | Two silences of over 5 s, a crash on a damaged file, and a fault in the check |
| Later ones of 5 to 45 minutes | 6 | 0 | |

The [bugs](../bugs/early-bugs.md) behind these failures are fixed, and no run has been shown to have lost a write or given a wrong answer.
But **of the three histories that failed their check, two were lost, and cannot be cleared.** In one of those the check ran out of time, and in the other the cause is not known.
The third was kept, and [is linearizable](../decisions/long-histories.md): the checker was too slow for it.

Since then `chaos` has gained damage, full and stalled disks, slow nodes and surges. These are its recorded runs of ten minutes or more:

| Commit | Minutes | Result |
|---|---|---|
| `d744538` | 30, twice | Passed |
| `6b4cae2` | 30 | Passed |
| `b7c806b` | 10 | **Failed:** a node restarted on a disk that failed 19% of its reads, and a range was silent for 7.1 s. Fixed in `e70ef89` |
| After that fix | 10, twice, once with the seed that had failed | Passed |
| `00a3b26` | 30 | Unknown: the machine was lost during the run |
| `7ee8ac8` | 15 | Passed |
