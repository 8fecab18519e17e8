# A cluster whose history has forked is called healthy

**How it showed.** An old B [voted](copy-of-blocks-votes.md) with C while A was down. A and B had also had an election since the copy. When A returned, B retired, and in 2 runs of 8 the status then said `healthy`, with no warning, and the write was gone.

**Cause.** A fork was [reported](forked-log-is-overwritten.md) only when a leader contradicted an entry's term. B had voted twice in one term, so both histories had the same terms.
A replica also missed a contradiction of an entry that it had truncated.

**Fix.** A witness whose sighting has been forgotten writes `lost-writes.json` as soon as it finds that, with the spans that it shares with the copy. Terms never fall along a log, so a leader's entry with a later term than the
last truncated one counts as a contradiction. The dashboard now shows a node's warning, as `status` does.

**Cost.** The warning also comes if the copy was caught before it had elected anyone. [Two gaps were closed later](fork-goes-unnoticed.md).

**Test.** `TestAForkIsReportedWithoutAConflict`, `TestEntriesThatMayHaveBeenConfirmedAreNotOverwritten` and `TestAWarningIsShown`.
