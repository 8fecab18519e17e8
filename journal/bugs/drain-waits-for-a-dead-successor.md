# `drain --wait` never ends if a later store at that address is dead

**How it showed.** By reading, and then in a test of the command. A store was emptied, and the one that had taken its address was dead and held nothing. The command went on waiting.

**Cause.** It [waits for a later store to be removed](drained-machine-fills-again.md), and a dead one is removed only if it is drained too.

**Fix.** It does not wait for a dead store that holds nothing, [unless its files may be needed](drain-passes-over-a-dead-successor.md).

**Test.** `TestADrainDoesNotVouchForAMachineThatHasJoinedAgain`.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

Another wiped a real node, and killed its successor. The command failed while that still counted as live, and returned once it was dead and empty.
