# New nodes form an island

Status: open.

**How it shows.** After a growth from 12 nodes to 20, the 8 new ones share almost no range with the old. With one of them at weight 0 and one leading the hot range, the other six led 1,071 to 1,121 ranges against the old nodes' 875 to 895, for good.
Two of three runs of `6e25dc8c` on 20 cloud VMs were not even after 240 s for this reason. In one, `status` said "even".

**Cause.** The growth moves whole copysets, and a leadership can only pass to a peer. `chooseRange` moves them in a cluster of over 12 nodes if six or more nodes lack replicas, or if two or more do and the target has six partners already.

**Not built.** Keep some copysets that join old and new nodes. Adding at most five nodes at a time should avoid it, since each then begins with single replicas. That was read from the code, and not run.

**Test.** `TestOldNodesTakeTheirPartOfWhatNewOnesCannotLead`, in placement's model: six new nodes lead 390 or 391 ranges, the old 300 or 301, and the planner calls that even.
