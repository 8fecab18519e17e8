# Under TLS, a pipelined write passes one that got `TRYAGAIN`

**How it showed.** A tester of the clients sent `SET k first`, 2,100 other commands and `SET k second` over TLS, each in a write of its own, while a range was away for 4 s. The first got `TRYAGAIN` and the last `OK`,
although all had arrived before any reply. Sending the refused ones again, in order, then lost the confirmed value.

**Cause.** A key stays refused for a second, or for 30 s while the node is behind with the connection's input. It judged that by the length of its last read, and TLS returns one record at a time, however many wait.

**Fix.** Under TLS the node is also behind if it did not have to wait for this record or the last.

**Cost.** On a TLS connection that is so busy that the node never finds it empty twice running, a key can stay refused for up to 30 s.

**Test.** `TestAWriteInABacklogOfShortTLSRecordsDoesNotPassOneThatWasRefused`.

A tester of the fix ran the first case again, and saw the test fail without the fix. That found nothing.
