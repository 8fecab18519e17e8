# A leader's clock that begins to gain expires keys early until heartbeats show that

Status: open.

**How it shows.** Only in a script. A leader's boot clock begins to gain 1%, which is twenty times what a sound one does. Keys are early by up to about 10 ms and three round trips, and never by over 1% of their time to live.
A gain also goes unseen while the leader hears nobody and yet stays in office.

**We had taken it for unavoidable,** since [slowly changing delays look the same](clocks-that-cannot-be-told-apart.md). That was wrong: in the twin history the key may be late, so one rule can serve both.

**Narrowed.** A new leader counts [one boot clock at 99%](../decisions/one-rule-for-age.md), so a gain between two terms makes no key early.

| Design | Why not yet |
|---|---|
| Add 1% to each time to live | Exact, and it would replace the agreed clock. But a day's key would be 14 minutes late |
| Add 1%, up to half a second, and hide that from `PTTL` | Tried, without its gate. Of the 82 scripts with deadlines, only `slow_follower_makes_no_key_late` then fails. It is exact up to 50 s to live, and beyond that only for round trips under 160 ms, so the bug would stay open. Every key would be later, also with sound clocks, and with the third bound's half second that is all of the promised second. It needs a flag in each range's state |
| Hold the range's clock to what a majority's heartbeats vouch for, counted from the heartbeat that witnessed each deadline | Not built. On paper it is exact, needs no format, and costs sound clocks a round trip of lateness. A first deadline would need a witness too, and a term's origin could no longer be fixed, which reads and sweeps rely on. This is the one to try |
| Count unvouched time at 99%, and the rest later | By itself no fix: the rest includes time from before a write, which then counts against its key |

**Test.** `sudden_gain_makes_no_key_early`, which is expected to fail.
