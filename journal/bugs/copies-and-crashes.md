# A crash can still cost both copies of the manifest, or have a missing copy taken for damage

**How it showed.** An independent check of [the copies](one-bit-costs-all-data.md) found three faults:

- The scrub found the manifest and its copy bad, and waited for its turn to restart. A crash in that time cost all the data.
- After a power cut during a start, a manifest that had no copy was called damaged, and the node restarted once more.
- `TestFailedIO` failed once, since a dead disk stopped the engine for a failed sync and not as damaged.

**Cause.** The copy was renewed from memory only after the wait. Pebble begins no manifest at a start that finds no log file of its own. And the copier closed an unreadable table before it reported it.

**Fix.** The scrub renews the copy first, and checks only a copy that this run has made. The copier reports first.

**Test.** `TestACrashWhileAFindingInTheManifestIsHeldBackCostsNothing`, `TestTheCopyOfTheManifestHasAllThatIsDurableAfterAPowerCutAtAnyStep`. The third fault was explained by reading, and did not show again with or without the fix.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

Another killed a real node during 40 starts, and nothing was taken for damage. Then the manifest and its copy were both spoiled, and the node killed just after the scrub had found that. Six times it kept its key.
The seventh time it gave up all its data, as the promise allows when both are bad. Its files show that Pebble had begun no manifest since a salvage, and until its first edit there is nothing in memory from which to renew the copy.
