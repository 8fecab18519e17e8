# Two stores that were named as lost go on serving

**Fixed for machines that were switched off.** They [start in doubt](../decisions/every-start-is-in-doubt.md), and wait for the third voter, which bars them. `TestStoresThatWereNamedAsLostTakeNoWrite` shows that. Two that were only cut off, or whose processes alone restart, are a majority and must serve: that is a stated term of the command. What follows is the entry as it was.

**How it shows.** `drover recover` is told that two nodes of three are lost. They are only cut off, or are started again where they reach no survivor. They confirm writes that the recovered cluster lacks, and answer reads without its later ones.

**Cause.** They are a majority of their ranges, and only a survivor can tell them that they are barred. To them this is a partition, which they must serve through.

**What was tried.** No fix is possible. `recover` refuses if one of them answers, and its plan warns of this.

**Test.** `TestStoresThatWereNamedAsLostTakeNoWrite`, which is expected to fail.
