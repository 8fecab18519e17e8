# Answers waited for the beat of a loop that had ended

Found by reading the change that lets [answers ride](../decisions/riding.md), before any release had it.

**Cause.** While a node keeps a beat, answers that are in no hurry are left to its loop. A loop that ended during a beat never said that the beat was over.
A stopping node's refusals then waited for the client's next frame, or for the connection's end, which leaves a write's outcome open until it is retried.

**Fix.** A loop that ends sends what is left, and ends the beat.

**Cost.** Not timed. It runs once, as a loop ends.

**Test.** `TestNoAnswerWaitsForTheBeatOfALoopThatHasEnded` fails without that. Its first form always failed, for a stamp that cannot be sent. Its second always passed, since a connection's first answer leaves with its credit.
