# A limited credential could make a node drop lines of its audit

**How it showed.** An independent test of access rules flooded a node with `DELRANGE` of an empty span with bounds of 4 KiB. The log, a plain file, grew by 24 to 130 MiB a second.
It lacked 6 to 9 of an admin's 20 grants (3 of 3), and up to 11 of another team's 20 deletions.

**Cause.** Each line had both bounds whole, 32 KiB, at any rate. All lines shared one queue, which drops what finds it full. `--log-level warn` dropped them all.

**Fix.** Each credential has a share of that queue, and a pace, which keeps it from filling the log's disk at once. A deletion whose line finds no room waits, and is then refused:
otherwise a tenant could hide one behind its own flood. Bounds are cut at 300 bytes, an empty span is not logged, and the level does not apply.
Shorter lines alone would only have needed a faster flood, or a slower reader.

**Cost.** A credential gets about 700 `DELRANGE` a second on each node, after the first 5,000. While the log's reader is stuck, it gets about 350, and then none. Without certificates nothing changes.

**Tests.** `TestNoCredentialCrowdsAnotherOutOfTheAudit`, `TestACredentialCannotFillTheLogsDiskAtAnyRate` and `TestADeletionThatCannotBeLoggedIsRefused`.
