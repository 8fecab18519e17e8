# A leader's clock that began to gain expired keys early until heartbeats showed that

The first part is as it was written while the bug was open. [The fix](#the-fix) follows it.

**How it shows.** Only in a script. A leader's boot clock begins to gain 1%, which is twenty times what a sound one does. Keys are early by up to about 10 ms and three round trips each time that it begins, and never by over 1% of their time to live.
A gain also goes unseen while the leader hears nobody and yet stays in office.

**It adds up.** We had written that this was all that a key could lose. But the agreed clock only slows down once it sees a gain, and never gives back what it has gained.
In these scripts n1's clock gains 1% for 5 s of every 10, and keys live through all rounds. A far n3 is 100 ms away in each direction.

| Rounds | n3 | Leader | Keys were early by over about |
|---|---|---|---|
| 200 | Far | Always n1 | 1.5 s |
| 10, 50, 200 | Far | n1 while it gains, and otherwise n2 | 0.1 s, 0.75 s, 3 s |
| 200, and n1 loses 1% in between | Far | The same | 6 s, the most that was looked for |
| 200 | Near | The same | 0.4 s |

**We had taken it for unavoidable,** since [slowly changing delays look the same](clocks-that-cannot-be-told-apart.md). That was wrong: in the twin history the key may be late, so one rule can serve both.

**Narrowed.** A new leader counts [one boot clock at 99%](../decisions/one-rule-for-age.md), so a gain between two terms makes no key early.

| Design | Why not yet |
|---|---|
| Add 1% to each time to live | Exact, and it would replace the agreed clock. But a day's key would be 14 minutes late |
| Add 1%, up to half a second, and hide that from `PTTL` | Tried, without its gate. Of the 82 scripts with deadlines, only `slow_follower_makes_no_key_late` then fails. It is exact up to 50 s to live, and beyond that only for round trips under 160 ms, so the bug would stay open. Every key would be later, also with sound clocks, and with the third bound's half second that is all of the promised second. It needs a flag in each range's state |
| Hold the range's clock to what a majority's heartbeats vouch for, counted from the heartbeat that witnessed each deadline | Modelled, and not built: see below. It is exact, but sound clocks lose time for as long as the range is written. A first deadline would need a witness too, and a term's origin could no longer be fixed, which reads and sweeps rely on |
| Let only the judgement that a key is due lag, by the gain that may be unseen | Not built. Replicas make that judgement as they apply writes, so the lag must be in entries and in the range's state, behind a gate. And by the table above, no lag is enough unless each gain is also given back, across terms too |
| Count unvouched time at 99%, and the rest later | By itself no fix: the rest includes time from before a write, which then counts against its key |

**The model of the third design.** We had guessed that it costs sound clocks one round trip of lateness, once. But a write is stamped when the *first* follower has witnessed it.
If the other answers later, what that one vouches for must be lowered for good, or this key could be early by its word. The two take turns at being late, and so ratchet each other down.

The model has three voters and runs for 600 s, with one seed. Both followers tell their clocks for each write and five times a second, and the leader may use answers that are still in flight. A delay is a least one, and an exponential part.
With a leader that gained 1% from 100 s on, no key was early at all. With three perfect clocks, the range's clock lost this much, at 1, 10 and 100 writes a second:

| Delay each way | With no margin | With 1 ms added to each time to live | With 10 ms |
|---|---|---|---|
| 0.1 + 0.1 ms | 0.005%, 0.046%, 0.162% | None | None |
| 0.1 + 1 ms | 0.022%, 0.110%, 0.133% | 0.003%, 0.004%, none | None |
| 5 + 2 ms | 0.025%, 0.108%, 0.108% | 0.007%, 0.015%, none | None |
| 25 + 10 ms | 0.021%, 0.085%, 0.060% | 0.012%, 0.039%, 0.005% | None |

The promised 0.1% is spent already, half on the creep and half on clocks that are slow. So is today's margin of 1 ms, on rounding. And the answers to a leader's questions carry no clock, so this design needs a format after all.

**What to try next** is the second and third designs together: a margin of 1% up to a few tens of milliseconds, and a clock that is held to within that margin of what a majority vouches for.
The margin stops the ratchet. Each term must also end with no net gain, or the margin is used up over several. That needs a gate, a flag in the range's state, and an origin that can move.

## The fix
It is those two designs together, but the origin did not have to move, and no range has a flag.

**Some lateness is needed in every history.** A gain of up to one round trip can hide behind delays that change, and so can all that was gained since the last heartbeat. Only time that is added to the key can cover it:
the range has one clock, and holding that back also holds back the deadlines that are given meanwhile.

| Part | What it guarantees | The script that loses a key without it |
|---|---|---|
| A node gives out a *margin,* and its agreed clock runs at 99% unless a majority vouches that it has gained less than every margin so far (`liveness/margin.go`) | From any moment on, the clock gains at most that moment's margin, however often its rate changes | `sudden_gain_makes_no_key_early` |
| An entry that gives deadlines carries the margin. A key gets it, or 1% of its time if that is less | No key is early in the term of its write | `unseen_gain_makes_no_short_key_early` |
| A new leader's range clock first stands still for its margin | No later term gains at all | `gains_of_many_terms_make_no_key_early` |

- **The margin follows the round trip:** 30 ms and twice that to a majority, up to 400 ms. The ratchet of the model needs an uncertainty that exceeds the margin, so it stops once the margin has caught up.
- **A deadline says how much margin it has,** by falling short of a whole millisecond: a microsecond for each millisecond. No reading of the clock lies in between, so no comparison changed, and keys from before have none. `PTTL`, `GT` and `LT` leave it out.
- **Renames and backups carry the margin along.** What `PTTL` says may be short by what the clock has gained. A rename passes the old margin in its step's time to live in the same way, so `PTTL` does not rise. An anchor's note and a restore's loader allow for a margin too.
- **A node that has never had a deadline does none of this,** and its heartbeats are as they were.

| Considered | Why not |
|---|---|
| One fixed margin | It must exceed the longest round trip, or the clock ratchets. Every change of leader would then cost a quarter of a second |
| Bounds from ordinary heartbeats | They are answered up to 200 ms late, which would be the least margin. A field for that delay would have been a second format |
| Wait before the write, as Spanner does | 30 ms for each write with a time to live |
| Let the node's clock pay for a new term | A node that keeps taking leaderships would run at 99% for all its ranges |
| Delete the estimate of the rate (`gain.go`), since the hold alone bounds the gain | Until an upgrade is finished, keys have no margin, and that estimate is their only guard. It also tells when a peer that was found wrong has changed its rate |

**What went wrong on the way.** `slow_follower_makes_no_key_late` failed: with the sound follower dead, the slow one held the leader back. A peer that has lost more than the margin explains is now known to be the wrong one, for as long as it goes on at that rate.
So two clocks that trade their fault within a few round trips count as two wrong clocks.
Seed 725 then found that `EXPIRE k -1 LT` spared a key that was in its margin, since its deadline without that had passed.
And reading the code again showed that a new range's first batch got no margin: we told such a batch by its index, which the range's baseline takes. `unseen_gain_spares_a_new_ranges_first_key` has that.

**Cost.** Three trackers with sound clocks, in `TestMarginsCostSoundClocksNoTime`:

| A heartbeat takes up to | Margin | Lost in the first minute | In the next five |
|---|---|---|---|
| 1 ms | 36 ms | None | None |
| 10 ms | 60 ms | None | None |
| 50 ms | 155 ms | 53 ms | None |
| 150 ms | 400 ms | 167 ms | 3 ms |

Each change of leader makes keys later by one margin. A node that hears no majority loses 1% of that time, and so does one whose round trips are too long for the largest margin. A node with deadlines sends each peer, and gets from it, up to one more heartbeat a second.

**Tests.** Those scripts failed before, and each has a kept bug. `repeated_gains_make_no_key_early` failed too. `TestNoClockGainsMoreThanTheMargin` draws rates and delays of up to 2 s. `TestAMarginIsAddedAndNotTold` and `TestARenameKeepsAMarginAndDoesNotShowIt` have the deadlines.
