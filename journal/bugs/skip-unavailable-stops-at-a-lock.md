# `scan --skip-unavailable` left out a working range from its first locked key on

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two of five nodes were killed under transactions, so that 8 ranges were down and 12 worked. The export exited with 0, and lacked 1,008 of the 1,200 keys of the working ranges. `GET` read at least 748 of those.
Standard error called the spans unavailable. At full size one lock would hide up to 256 MB.

**Cause.** A scan stops at a key that a lost range has locked, with the error of a range that is down. The command skipped to the range's end.

**Fix.** A page ends before a lock, so the refused page begins with the locked key, and no message had to change. The client's error names that key, and the command skips only it.
The client takes 4 s to give up on each lock. So after the first, the command gives a scan 0.1 s at a time, and goes back to the whole wait if that gets nowhere.

**Cost.** 0.1 s for each locked key.

**Test.** `TestKeysLockedForALostRangeAreShownAndRecovered` scans past a lock in both directions.
