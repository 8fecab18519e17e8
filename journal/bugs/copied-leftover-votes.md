# A part that was born from a restored leftover helped to elect a leader that lacked a write

**How it showed.** In the simulator. A node's directory was copied while it had only a [leftover](missed-split-deletes-the-other-part.md) of the right part of a split. The node then got that part, helped it to commit a write, and was put back
from the copy. Its other replicas caught up, which ended its [doubt](copied-directory-votes.md). The part was then born again from the leftover, with an empty log, and voted for the voter that lacked the write.

**Cause.** `Store.EndDoubt` waited for running and waiting replicas, but not for the replicas that a leftover stands for.

**Fix.** A store stays in doubt while it has a leftover.

**Cost.** The warning in `status` lasts until the leftover is gone, or the operator vouches.

**Test.** `TestAPartThatIsBornFromACopiedLeftoverDecidesNothingAlone`.
