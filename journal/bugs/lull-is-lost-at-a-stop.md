# A clean stop lost a range's quiet time, if it came just after an election or a verify

**How it showed.** A tester of [the fix](keys-expire-late-after-a-restart.md) found it on a real node. A range had been quiet for 50 s. After `drover verify` and a restart, or after two restarts in a row, its key had all that time back.

**Cause.** A saved lull names the last entry applied. A checksum or a new leader's first entry carries no time, but moves past it, and the stop flushed that. The replica then could not tell that no write had come between.

**Fix.** A node saves its lulls once more when its store has stopped cleanly.

**Cost.** One more sync at a stop. A crash in those 5 s [was mended later](keys-lose-time-that-was-measured.md).

**Test.** `TestAQuietRangeKeepsItsTimeThroughQuickRestarts`.

A tester stopped nodes under load before and after an upgrade was finished. No stop failed, and a key kept its time to live through a recovery.

**Since then,** [receipts](../decisions/receipts.md) have replaced lulls. The scripts stay, and those that had "lull" in their names are renamed.
