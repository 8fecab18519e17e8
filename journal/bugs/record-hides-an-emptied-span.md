# After an interrupted `recover --allow-empty`, the record said that nothing became empty

**How it showed.** An independent tester interrupted the command after it had rebuilt, and ran it again. A span whose keys were all gone was merged with a rebuilt one, and listed as one that may have lost its latest writes.
The outcome, and `drover status` for ever, said that 0 spans became empty.

**Cause.** The second run knew the first only by its fences, which have spans and no remedies.

**Fix.** Each survivor saves a run's report before it rebuilds anything. It now answers the census with the spans in the reports of runs that left no record. Each key is listed as in the last of them that found it dead, with its copy and any mark for a leftover.
In `--json`, the entries of `interrupted` gain the fields of those of `spans`.

**Cost.** None. If no survivor has a report that reads, the spans still count as rebuilt. So do emptied keys that die again before any run has ended, and are rebuilt from their empty range.

**Test.** `TestTheReportSaysWhatInterruptedRecoveriesDidToEachKey`. The tester's script now gets "1 became empty".

An independent tester interrupted recoveries of about 30 spans with binary bounds, up to three times each, by killing the command and often survivors, with and without `--allow-empty`. Each last outcome matched what the keys held.
The test fails without the fix, but still passes if a survivor does not read its saved report, which only that run on real nodes checks.
