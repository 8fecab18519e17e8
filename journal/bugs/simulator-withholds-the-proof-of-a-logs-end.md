# The simulator took away the only proof of where a log ends, and blamed the log

**How it showed.** At 50ce3b88, seed 1456 of the simulator's `TestCopies` failed with "cannot open its log after an ordinary crash".

**Cause.** An entry rotted at byte 32,828 of a segment. The file was recycled with the bad sector in it, and when power failed, the log ended just before that sector.
Such a sector could have held a synced frame, and only the parity proves that it did not. But another entry had rotted in that file, so the simulator zeroed both pages of parity, to keep it from being mended.
That made four damaged pages. The log was right to refuse, and opens if it has its parity.

**A wrong guess.** That the last frame was torn. Leaving the parity to nodes that die in a sync changed nothing: this one had not.

**Fix.** The simulator leaves the parity if without it the log refuses at a sector that the simulator has flipped, and that lies past the log's end. The log must then open. Every other refusal is still a violation.

**Test.** `TestParityIsLeftOnlyForRotJustPastTheEndOfTheLog`. With the fix applied to that commit, the seed passes.
