# A leader's clock that begins to gain expires keys early until heartbeats show that

Status: open.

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

**Test.** `sudden_gain_makes_no_key_early`, which is expected to fail.
