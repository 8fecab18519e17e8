# A removed password works long after its two seconds

**How it showed.** 64 Redis connections each sent a `SET` 5 s after their password was removed. In one round of five, one was applied.

**Cause.** A node reads its files only when a connection needs them. A caller that found another one reading went on with the old passwords, however old those were.

**Fix.** If what is loaded is over a second old, a login waits up to a second for the reader, and is then refused. A handshake waits a tenth of that, and then uses the old certificates, so that a stalled disk does not cut the node off.

**Cost.** While a reading of the files takes over a second, valid passwords fail too.

**Test.** `TestARemovedPasswordFailsWhileAnotherCallerRereads`, and on real processes `TestARemovedPasswordFailsForAllWhoComeTogether`.
