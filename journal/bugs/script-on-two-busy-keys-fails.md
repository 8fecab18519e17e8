# A script that changes two busy keys could fail, and held up others

**Who found it.** An independent test of [the fix for scripts that share a later key](scripts-that-share-a-later-key-starve.md), which had made it much worse.

**How it shows.** 20 clients' scripts change one key, 20 change another on another node, and 6 change both. No count was wrong.

**Cause.** Those on both must win a race for the second key, and their first key's queue waits meanwhile. That fix had a loser leave the queue, which then ran on. So it had two races to win at once.

**The first fix.** A script leaves only if all others in its queue declare that key too (`Runner.allUse`). That restores the first row.

| In 15 s, on shared cores | On both: succeeded | Failed | On the first alone: succeeded | Failed |
|---|---|---|---|---|
| None leaves, five runs | 44 to 76 | 6 to 15 | 320 to 402 | 5 to 23 |
| Every loser leaves, one run | 9 | 35 | 17,703 | 0 |
| It returns for good once it loses on its first key, three runs | 20 to 30 | 24 to 28 | over 10,000 | 0 |
| And keeps its place in each queue, two runs | 25 | 23 and 28 | over 11,000 | 0 |
| **It leaves none behind that do not use the key,** two runs | 65 and 89 | 10 and 4 | 411 and 442 | 20 and 0 |

We had guessed that the return would do. It seems to come too late, when the script has already spent its time on winning the second key once.

**The second fix.** The second key's own scripts give way to a reservation. That rule was once built for all scripts, and taken out since it halved their rate, and two homes could wait for each other.
It now holds only for a script that needs no other range, and only against another home. So it closes no circle. Such a home's reservation also displaces the range's own, which its losers would otherwise always hold.
And a script that has lost races for 250 ms goes to the back of its queue. It does not leave it, so it still has only one race to win.

| In 6 s, on three crowded cores, two runs each | On both | On the first | On the second | The slowest |
|---|---|---|---|---|
| Before | 115 and 142 | 378 and 467 | 16,415 and 22,174 | 734 ms |
| **After** | 1,050 and 1,142 | 3,351 and 3,649 | 14,912 and 16,338 | 114 ms |

None failed in these runs, before or after. No script took 250 ms afterwards, so the gain is all the reservation's.

**Cost.** The second key's own scripts ran 9% and 26% less often. A key whose next try never comes holds them up for 125 ms.

**What it does not cover.** Scripts of different homes that each span ranges still race, on equal terms. A reservation lasts 125 ms, so it does not help between nodes that are far apart.

**Tests.** `txn_script_passes_local_scripts`, with a kept bug. `TestAProgramKeepsItsTurnOnABusyFirstKey` and `TestAProgramThatKeepsLosingFailsNoOther`.
