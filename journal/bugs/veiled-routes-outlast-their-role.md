# A running client keeps its veiled routes once it is given true ones

Status: open.

**Who found it.** An independent test of the fixes to rights.

**How it shows.** A limited Go client's certificate is renewed as `read-write`, and its connections are remade. A key beyond its old grant then fails, and after a split so do its own: 6 of 8. Nothing is lost, and a new client works.
The same happened when a cluster went back to 0.5.0: 5 keys of 6 failed after the next split.

**Cause.** [Veiled routes](../decisions/veiled-routes.md) are of a later era, so that they replace what a narrower grant has left. A client drops any route that one of its own replaces.

**What is mended.** Routes are veiled only once the upgrade is finished, so no node can go back behind a client. `TestRoutesAreVeiledOnlyOnceNoNodeCanGoBack` checks that.

**To do.** Have the client drop its routes when its role changes. We kept the veil, since a leak of others' keys is worse than a restart at a rare change.

**Test.** `TestARunningClientFindsItsKeysOnceItsRoleIsNoLongerLimited` is expected to fail.
