# The simulator took a late answer for a late write

**How it showed.** At `1cca9ead`, seed 83090215 of `TestDisasters` reported that an acknowledged increment was lost, "although it survived".

**Cause.** A mistake of the check. The increment applied before the disaster, unanswered, and its key then split off. The part's only replica was damaged, and the key could be read in no copy, so `--allow-empty` gave it up and the report listed its span.
The range that split still worked, and answered a retry from its sessions after the recovery had begun. The check forbade the loss of any write that was first answered after that.
But the call began before the disaster, and its answer was true of that time: a client cannot tell it from one that was slow on its way. [The promise](../../docs/guarantees.md) lets a recovery lose such a write in a span that it lists.

**Fix.** A write counts as made before the recovery if a working range had committed it by then, no longer held its key, and is the one that answers. It must still be kept if any copy has it or can reach it, and its span must be listed otherwise.
Any other write that is answered late must be kept, as before.

**Cost.** None. No node has changed.

**Test.** `TestALateAnswerIsNoLateWrite`. It also feigns three mistakes of a recovery, which the check must still catch. The seed passes at its own commit with the new check.

**Independent test.** The seed fails at `1cca9ead`, and passes there with only the new check. [The verdict](../measurements/test-changes.md#a-late-answer-after-a-disaster) is that the check was wrong.
