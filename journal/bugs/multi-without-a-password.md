# A `MULTI` that got `NOAUTH` let the commands behind it through

**How it showed.** An independent tester found it by reading, and a test then showed it: `MULTI` got `NOAUTH` while a node could not read its passwords, and the `SET` behind it applied once it could.

**Cause.** A connection's password is judged again each second, so its access can come back unasked. Only a `MULTI` that passed that check made the connection refuse what followed. An `EXEC` that failed it did not end the refusals either.

**Fix.** On a connection that has logged in, `MULTI`, `EXEC` and `DISCARD` begin and end the refusals even if they get `NOAUTH`.

**Cost.** None.

**Test.** `TestATransactionIsRefusedWholeAlthoughItsPasswordLapses`.

**Independent test.** On a real node whose file of passwords was moved away for a `MULTI` and then put back, the `SET` behind it was refused, and a `GET` after `EXEC` was served and found nothing. The test fails with the fix undone.
