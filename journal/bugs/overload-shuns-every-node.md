# An overload of all nodes cost every idle range its leader

**How it showed.** An independent check overloaded three simulated nodes until their links dropped messages. In 21 of 24 such runs the idle ranges held elections too.
Before the [fix for a deaf leader](deaf-leader-holds-its-followers.md), only one range did.

**Cause.** That fix shuns a peer that answers no probe for 2 s, whatever the other peers do. An overload can stop the answers of them all. Each node then shunned every other, although no better leader could be elected.

**Fix.** The rule holds only while some other peer answers within 2 s. Without such a peer the node could be in no new majority.

**Test.** The script `overload_shuns_nobody`.
