# Across a cut link, each `EXEC` with a long reply took half a second

Status: fixed.

**Who found it.** An independent test of [the room for long replies](long-replies-end-transactions-unknown.md). Nothing failed by it.

**Cause.** A node that cannot reach a leader asks a follower to relay. The leader's request for room is a refusal, and after any refusal the router tried the next replica: its own, which cannot reach the leader either.

**Fix.** That refusal can only have come from the leader, so the same relay is asked again. We did not extend this to every `Locked`: a follower that runs a forwarded script gives those too, and may be the one that is cut off.

**Test.** `TestARelayThatBringsARequestForRoomIsAskedAgain`, which checks the path. The time was not measured again.
