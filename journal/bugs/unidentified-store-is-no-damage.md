# A store that was set aside did not count as damage, if its identity could not be read

**How it showed.** An independent tester of [the fix for a damaged node's drain](damaged-node-is-called-empty.md) damaged both copies of a store's identity. `drover status` then showed no damage, and `drover drain --wait` called the node empty while its range was down.
That lost no write, since `drover recover` cannot use such a store. It can if the read failed for a cause that passes.

**Cause.** Every store without an identity was taken for a first boot that had not finished.

**Fix.** Only one that has no such file is.

**Cost.** None. A store that has lost both files altogether still passes for a first boot.

**Test.** `TestASetAsideStoreWhoseIdentityCannotBeReadIsDamage`. In the tester's script `status` now names the store, and the drain waits.

Another independent tester read the change and found no fault in it. The test fails without it. A new planner [could miss any damage](drain-is-judged-before-vitals.md).
