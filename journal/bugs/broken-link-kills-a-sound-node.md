# One broken link to the planner had a sound node declared dead

**How it showed.** An independent check dropped the packets between the planner and one other node. `status` listed 19 serving ranges as unavailable, called the node dead after `dead-after`, and pointed to `drover recover`.
The death of another node was then never repaired in the ranges that the two shared. An operator who stopped the "dead" nodes and ran `recover` lost acknowledged writes.

**Cause.** Reports and operations went only directly, and silence alone means death. Sparing a silent node that its peers reach would not do: the planner would still lack its reports, and could send it no operation.

**Fix.** A call to a member that has no answer after 250 ms starts a search (`rpc/detour.go`). That probes the direct way and, if it fails too, the ways through the system range's voters and four random members.
The call is made again by the way that answers, and later calls follow it until the direct one works again. So the node is not even suspect meanwhile, and operators' commands take the same ways.
A node passes a call on only once, and only to the address that both it and the caller have for that member.

**Cost.** A new header on calls between nodes. A node of 0.1.0 refuses such a call, and takes no detour itself, so the bug lasts until the upgrade. Each node that calls a dead one sends at most eight probes a second for it.
A call may arrive twice, but [not after its repeat](held-up-call-undoes-a-later-one.md). A node that has not yet joined needed [a fix of its own](join-needs-a-link-to-the-planner.md).
Only a node's certificate can ask for a detour, which `TestSecurity` checks.

**Test.** `TestANodeThatOnlyThePlannerCannotReachStaysLive`, `TestACallGoesRoundBrokenLinks`, and `net-planner-links` in `tools/check`.
The scripts `planner_misses_a_sound_node` and `planner_misses_a_node_and_another_dies` run the planner over a stand-in for the detours.
