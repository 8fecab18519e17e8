# A drain that leaves two nodes is accepted, and never ends

**How it showed.** With three nodes and a new, empty one, `drain n1` and then `drain n4` were both accepted. n1 then had nowhere to go.

**Cause.** The nodes that would be left were not counted for a node that holds nothing.

**Fix.** They are also counted while another draining node holds something.

**Test.** `TestADrainOfAnEmptyNodeThatLeavesTooFewIsRefused`.
