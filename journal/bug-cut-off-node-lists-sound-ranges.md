# Asked through a node that is cut off, `drover ranges` lists ranges that serve as unavailable (open)

**How it showed.** An independent tester made one node of three deaf to the others. `drover ranges`, with that node first in `--addr`, listed its ranges as "UNAVAILABLE: no majority", while the other two served them.
`drover status` says that it has only one node's view, but the list does not.

**Cause.** A node without a planner answers from what the members that it reaches say of themselves. It cannot tell being cut off from the others being down, and the command takes the first answer.

**Fix.** None has been tried. To refuse would leave an operator without the list when a majority is really lost. The command should ask its other addresses when an answer comes without a planner, and say so if none has one.

**Test.** `TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff`, which is expected to fail.
