# `recover` cannot find a survivor of which nobody tells it, and brings back old data

**Closed as a stated assumption.** The operator must check the plan's `Survivors`, and `TestThePlanOfRecoverShowsThatItHasNotFoundASurvivor` shows that the plan tells. What follows is the entry as it was.

**How it showed.** One node was down while two others joined and a key was written again. The rest were lost. The first came back at a new address, and was the only one in `--addr`.
`recover` exited with 0, and listed it as the only survivor. The key had its old value, although the two new nodes were running.

**Cause.** The node knew only of the lost ones, and the new ones only of its old address. The same happens if they are down or cut off.

**Fix.** None. The node's disk, its messages and the command's arguments are all just as they would be had the cluster never grown, and then it must be recovered.
Whatever does tell the two apart is used: [a message from a newer node](recover-on-a-partial-view.md), also from [one without a store](recover-overlooks-retired-survivors.md), and an address in `--addr`, [even a silent one](recover-passes-over-a-silent-address.md).
An address tells nothing if the new node is down, and took it over from a store that is rightly named in `--lost`: the lost machine would be just as silent. An independent tester got the old value that way, twice of twice.

**Test.** `TestRecoverFindsASurvivorOfWhichNobodyTellsIt`, which is expected to fail.
