# A very busy range that falls silent holds up its neighbours for a second

**How it showed.** With 10,000 writes a second to a range that answered nothing, 5 of 163 writes to a sound range of the same node were refused, and a quarter waited for up to 1.3 s.

**Cause.** A range counts as silent after 200 ms. The calls that were sent to it until then keep their credit for about a second more, and can be all that the connection has.

Its calls that were waiting for credit then took it again. And with no credit left, no other call could show that the node served others, so the range was not even found silent: a caller that made one call at a time was refused for as long as the load lasted.

**What was tried.** [Later calls take no credit](../decisions/admission.md#a-silent-range-took-its-neighbours-credit), which mended most of it. Three more changes are kept:
- A silent range's calls that have waited for credit go to the range's queue, like its new ones.
- When a queue has stood still for 200 ms, a call to a range that owes no answer goes at no cost, as a scout. That is no [way round the credit](../decisions/admission.md#a-way-round-the-credit): only one goes until it is served or 200 ms have passed, and none to a node that is congested, or whose share is below what a new connection assumes.
- If no new call comes to be the scout, the oldest such call is taken from the queue. It used to wait there until it was refused. That costs a pass over the queue every 50 ms, while it stands still.

With the first two, under the same load, 2 of 12 runs had refused about 20 of 160 writes to the sound range, and none of 12 did afterwards. They still waited for up to 0.6 s. A caller with one call at a time had been refused throughout in 4 of 12 runs, and afterwards once in each of 5.
`overload-one-client`, `overload-redis` and `overload-retries` of `tools/check` passed, once each on a busy machine, and served about as much as without the changes. `bench surge` was not run.

All of that rested on timers: calls still waited for 200 ms or more, and on a crowded machine under the race detector the test of it failed. With some thousand ranges waiting for snapshots, a client got 3% of its writes through.

**Fix.** Nothing finds out that a range is silent. Each range owns what its own answers have earned, an equal part of the connection's portion, and, unless the node is congested, one small call. Beyond that it only borrows.
The exemption, the scouts and the generations of overdue calls are deleted. See [the ledger](../decisions/ledger.md).

**Test.** `TestARangeThatHasJustFallenSilentHoldsUpNoCall`, which failed before, `TestARangeThatFallsSilentUnderLoadLeavesCreditToOthers`, `TestASilentRangeHoldsNoneOfAnothersCredit` and `TestARangeEarnsItsCreditBesideThousandsOfSilentOnes`.

**Independent test** of the earlier changes. The first test fails with the router's change undone. On a busy machine, `overload-many-clients` passed twice, and `overload-grow`, `overload-large-values` and `slow-and-dead` once each.
By the code, a scout that is a key's queue takes no credit for its later commands either, until it is empty or has to find a node again. No harm from that was shown.

An independent tester of the scout from the queue read the change, and found no fault. `TestACallThatWaitsAsARangeFallsSilentIsServed` fails with it undone. No real range was silenced for that check.
Another silenced one on five real nodes, by pausing its followers under deep Redis pipelines. In 14 trials no write to a sound range of the same leader was refused or applied twice; the longest took 1.2 s. None was refused without the change either, so that shows no harm, but not the gain. `overload-one-client` and `overload-redis` passed.
