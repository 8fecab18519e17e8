# A copied directory waits for the operator if another voter's last entry has rotted

**Closed: it is right to wait.** The entry may be a confirmed write, which only an operator may give up, with `drover trust`. It holds [after any reboot](../decisions/every-start-is-in-doubt.md), and the manual says so. `TestACopyBesideARottenEntryWaitsAlthoughAllVotersAreUp` demands it. What follows is the entry as it was.

**How it showed.** `TestCopies` left a range without a leader in 6 seeds of 2,000, although all its nodes were up. Its operator [now vouches for a copy](../measurements/test-changes.md) once it has waited a minute for such an entry, so it no longer shows that.
It takes two things at once: one voter starts from a copy of its directory, and the longest log is that of another, which has lost an entry that no one else has.

**Cause.** A replica [in doubt](copied-directory-votes.md) helps to elect only a log that is no shorter than any other voter's. The voter with that log cannot lead, since it cannot read the entry. It waits for a snapshot, and only a leader sends one.

**Fix.** None is possible that is safe. The original may have acknowledged that entry after the copy was made, and then it is a confirmed write. The nodes cannot tell that from an entry that never left its leader.
`trust-copy` ends the wait, and gives up the entry. That loses nothing if the copy was made of a stopped node, and the original has not run since.

**Test.** `TestACopyBesideARottenEntryServesOnceAllVotersAreUp` is expected to fail. `TestACopyBesideARottenEntryServesOnceItIsTrusted` shows that the same range serves once the operator vouches.
