# A node that was down while its peers were replaced never comes back

**How it showed.** One node of three was stopped, two were added, and the other two were drained and switched off. The first was started again as it had been. It stayed unreachable, although it was a voter of every range.

**Cause.** It knew no address that still answered, and nobody sent it the member list.

**Fix.** Once a second the planner greets the members that are silent, and sends the list to any that has an older one. While there is no planner every node does that, for 16 members at random.
Addresses on the `--join` list that the list lacks are tried too, since a forgotten node may be there. See `control/remind.go`.

**Cost.** A few small calls a second while some node is silent. The greeting has a new field, which 0.1.0 ignores.

**Test.** `TestANodeThatWasDownWhileItsPeersWereReplacedComesBack`.
