# A command that had been tried again could still undo the next one

**How it showed.** An independent check of [the fix for held-up calls](held-up-call-undoes-a-later-one.md) held back the first try of a pause, in a unit test, and reset its connection. The node tried again, and the pause and
a resume both succeeded. Then the first try arrived, and moves were paused.

**Cause.** Only a repeat by a detour named its first try. `onPlanner` also tries again, when no detour is found or the detour fails too, and each of its tries passed for a new call.

**Fix.** All tries of one command are numbered in one `rpc.Series`, and a node refuses any that a later one has overtaken. No clock is involved, and IDs are random, so a restart refuses no sound call.

**Test.** `TestAHeldUpCommandIsRefusedOnceItHasBeenTriedAgain`.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

Another dropped a real node's packets to the planner, and in half the rounds for 2 s to its detour too, while it passed on a pause. A resume followed, and then the link healed. In six rounds moves were never left paused.
