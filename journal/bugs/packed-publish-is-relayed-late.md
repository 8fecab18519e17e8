# A `PUBLISH` that was pipelined with a write took effect after later commands

**Who found it.** An independent test of the fixes to the Redis port. No release had it.

**How it showed.** `[SET, PUBLISH, SUBSCRIBE]` heard its own earlier message 39 times of 40. A subscriber that left after the publisher's reply missed the message 30 times of 40.

**Cause.** Two redesigns met. Commands that arrive together became one program on the first key, and a program's messages are relayed after its reply.

**Fix.** A `PUBLISH` shares a pack only with others, which go straight into the log. To hold the pack's reply for the relay would bring back the wait that ran scripts twice.

**Cost.** A pipeline that alternates writes and messages takes a commit for each.

**Test.** `TestAPipelinedMessageIsInTheLogBeforeItsReply`.
