# A `MultiPut` of large values took 48 s to be refused

**How it showed.** A tester of [the fix that bounds its large values](multiput-overloads-by-itself.md) put 48 of 1 MiB to a range without a majority. The refusal took 48 s, and 4 s without that fix. No release had this bug.

**Cause.** The puts that waited for their turn were still made after the first had failed, four at a time, and each four took their own 4 s.

**Fix.** A put whose turn comes after a failure is not made.

**Cost.** None.

**Test.** `TestMultiPutSendsNoWaitingValueAfterAFailure`.

A tester of the fix took the majority away again, and was refused in 4.0 s. The test fails with the fix undone.
