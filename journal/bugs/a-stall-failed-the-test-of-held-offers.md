# A stall of 25 ms failed the test of held offers

**Who found it.** Repeating the new tests on a crowded machine: `TestPostsThatWaitForEachOtherInTurnNeedOneOfferEach` failed once within 1,048 runs, and within 523 when its process was stopped for 40 to 80 ms again and again.

**Cause.** The test ran on the real clock. A program whose reads have taken 25 ms only scouts, and then begins again. The offers that the first run had released are then no longer held, so the second took one post and not four.
The product allows for that, since ranges offer their posts again. The test counts offers, and did not.

**Fix.** The package's tests run in virtual time, with the same steps and counts. That one then passed 1,036 runs with those stops.
