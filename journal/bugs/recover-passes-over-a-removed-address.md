# `recover` passed over a silent address of a removed node, and brought back old data

**How it showed.** An independent tester drained a machine, and put it back into service while another node was down: wiped, or by `drain --undo`. A key was written again. Then two nodes were lost, that machine was down for a while,
and the node that had been away was started. `recover` had the machine in `--addr`, yet barred it without naming it, and the key had its old value for good.

**Cause.** [The check of silent addresses](recover-passes-over-a-silent-address.md) accepted that of any member of the survivor's old list. But no answer is asked of a member that is removed or retired.

**Fix.** It accepts only the address of a store that answers, or that this run takes for lost.

**Cost.** Without a system range, a machine that was drained or given up earlier, and is off, must be left out of `--addr` or named in `--lost`. The refusal names its address.

**Test.** `TestASilentAddressIsNotPassedOverForAStoreThatWasGivenUpThere`. In the tester's script the first run is now refused, and the key has its new value once the machine is back.

An independent tester repeated both cases, and interrupted recoveries that had every lost node in `--addr`, named by ID, address or Redis address. No rerun was wrongly refused. The test fails without the fix.
A new node that is down at the address of a store named in `--lost` [is still barred](recover-cannot-find-an-unknown-survivor.md), as before.
