# A failed `drover grant` or `set` applied later, over a newer one

**How it showed.** An independent test of the operator's tools paused a node just as a command's request reached it. The command was killed, or gave up after 18 s. The opposite command
then succeeded through another node. When the first node woke, the grant was back for good (3 of 9 tries), or `FLUSHDB` was allowed again (3 of 9). With the node woken first: 0 of 24.

**Cause.** The woken node finds the request and its connection's close together, and its call to the planner races the cancelling of its context.
Calls between nodes were guarded by their series and the planner's term, but those begin only at that node. Drains and the pause of moves went the same way.

**Fix.** The member list counts operators' changes, even those that alter nothing. The status shows the count, the command sends it along, and the planner refuses a change whose count is
not the current one, in the same compare-and-set that would apply it. A command that is still running reads the status again and resends, so operators who overtake each other all succeed.
The count is in the URL, which 0.5.0 ignores, and rises only once the upgrade is finished.

**Not chosen.** A deadline in the request: one that is killed after a second could still apply within it, after the withdrawal. The list's version as the count: joins and deaths raise that too.

**Cost.** Each such command writes the system range, even if it alters nothing. Commands that run at once may each take several tries, and the audit shows the refused ones with status 412.

**Test.** `TestAChangeThatWasHeldUpCannotUndoALaterOne`.
