# A client on a slow link threw away the answer to its question for the clock

This came with [stamps](../decisions/stamps.md), and was in no release.

**How it showed.** An independent tester put a proxy that delays bytes between a Go client and a node. With a round trip of 0.4 to 1.4 s, the client's first write took three of them.
With 2 s, two of three first writes to a range were refused after 4 s, with "no replica of the range can be reached". Before stamps, all were served.

**Cause.** A connection counts as silent after 300 ms, and its calls move on. Reads and writes still take an answer that comes later. The question for the clock did not, and was asked again, to no more avail.

**Fix.** A late reading serves the call's next attempt, if it was asked for within 4 s. Those writes now take two round trips, and none is refused. It costs nothing.

**Test.** `TestAReadingThatComesLateServesItsWrite`.

**Independent test.** An independent tester reran the case with round trips of 0.29, 0.32, 2 and 3 s. Each first write took two of them, and none was refused.
