# A command that had returned was carried out again, and undid the next one

**How it showed.** An independent check held up the packets from one node to the planner, and through that node's API set `dead-after` to 6m and then to 9m. Both succeeded. When the link came back, the setting became 6m again,
three times of three. That took the end of the connection arriving 20 ms after the call; when the two came together, the call was cancelled in time. A drain or a pause could return likewise.

**Cause.** A call that has no answer is made again [by a detour](broken-link-kills-a-sound-node.md). The first try was given up, but still lay in the network. A call that fails may take effect later, but this one had succeeded.
And a split that was made twice would count only the ranges that its second try created.

**Fix.** The tries of a call share an ID, and are numbered. A node remembers at least the last 4,096 calls that it got as repeats, and refuses their earlier tries. A split finds its way first, and is not repeated (`rpc.CallOnce`).

**Cost.** One more header on calls between nodes. A node of 0.1.0 ignores it, so while such a node is the planner a late try can still apply. One that outlasts two changes of planner took [another fix](held-up-call-outlasts-a-planner.md).

**Test.** `TestATryThatWasHeldUpIsRefusedAfterItsRepeat` and `TestCallOnceTakesADetourButIsNeverRepeated`.
