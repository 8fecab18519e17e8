# A call that is held up revives a restore that has ended

**How it showed.** A tester of the operator's tools held up a restore's first call in a proxy. The command tried another node, and exited with 0. A client wrote a key, and then the call was let through.
`status` said that a restore was unfinished, and running it again put the backup's value over the client's. With a call to load a part held up too, that happened with no further command.

**Cause.** A restore ended by emptying its record, and the call that begins one changes an empty record. So it could apply twice.
A run also took the record before it had looked again whether the cluster was empty. Interrupted in between, it left a record that claimed the clients' keys. That was found by reading.

**Fix.** The record of a restore that has ended keeps its run's number, so no value of it ever comes back. A run can therefore look first and then take the record, since that fails if another run came between.

**Cost.** One small key stays in the system range. Version 0.1.0 has no restores.

**Test.** `TestALateClaimDoesNotReviveARestore`.

A tester of the fix held up the first call again, alone and with a call to load a part. The client's value stayed, and a second restore was refused.
