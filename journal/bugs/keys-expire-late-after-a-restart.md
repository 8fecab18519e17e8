# A key expired up to ten minutes late after a restart

**How it showed.** A review found that the promise allowed it, and a script of the simulator showed it. A key had five minutes to live, on a quiet range. All nodes restarted after four, and two minutes later it could still be read.

**Cause.** No wall clock is trusted, so a range knew only the time that its log records. A quiet range records it every ten minutes.

**Fix.** Every 5 s a node saves, in `store/lulls.json`, how long each of its ranges with expiring keys has been quiet, and since which entry (`replica.Lull`). After a restart, a replica that has applied exactly that entry counts on from there.
Any later write ends the lull, as it did before. The file has a checksum and holds only time that has really passed, so an old or lost one makes keys late, and never early.
More entries in the log would have done too, but would have broken the promise that a quiet range commits only one in ten minutes.

**Cost.** A node with such ranges visits them and syncs one file every 5 s, with about 20 bytes for each. Other nodes write nothing.

A restart still loses up to 6 s, and [time in which no replica runs](keys-do-not-age-while-down.md) is not counted.

**Test.** The scripts `restart_makes_no_key_late`, `lull_makes_no_key_early` and `lull_outlasts_restarts_and_splits`, and on a real process `TestAQuietRangeKeepsItsTimeThroughACrash`.

A tester of the fix tried crashes, quick restarts, a verify and a reboot that set the clock back. No key was early, but [a clean stop could lose the lull](lull-is-lost-at-a-stop.md). No script failed if a replica trusted an outdated lull, so `outdated_lull_makes_no_key_early` now does.

**Since then,** [receipts](../decisions/receipts.md) have replaced lulls. The scripts stay, and those that had "lull" in their names are renamed.
