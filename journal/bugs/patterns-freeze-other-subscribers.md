# One client's patterns freeze or close other subscribers

Status: fixed.

**Who found it.** Independent tests at the limits, and of rights.

**How it showed.** Beside 20,000 patterns that never fit and 2,200 messages a second, another host's subscriber got 2 of 30 messages and was closed.
With 8,000 patterns of 600 bytes and ten messages on a channel of 1 KiB, another credential's message and its `SUBSCRIBE` had not come after 46 s.

**Cause.** One goroutine tried every pattern on every message, under the lock that all needed, and copied the message for each pattern that fit.

**Fix.** A pattern is filed under its literal prefix and the least used piece of its other literal text, so a channel leads only to those that may fit. The prefix comes first so that a limited credential's patterns cost others' channels nothing.
The steps that remain are charged to their pattern. When they pass about a tenth of a core, or 16 million at once, the costlier connections of the costliest party are closed, and the message is matched again.
A limit at `PSUBSCRIBE` was the other way. It would have to assume the longest channel, and so refuse patterns that never cost anything. A goroutine for each subscriber would make every message cost something for each connection.

Both loads now close nobody: all 30 messages came within 0.05 s, and the other one in 0.04 s.

**Tests.** `TestPatternsThatDoNotFitCostAMessageLittle`, `TestTopicsFindExactlyThePatternsThatFit` and `TestCostlyPatternsCloseOnlyTheirOwner`.
