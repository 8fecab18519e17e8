# A node that joined through one of 0.3.0 learned no revocations

**Who found it.** An independent reading of [the fix for new nodes](new-node-misses-old-revocations.md).

**How it showed.** Amid an upgrade, one member remembered a revocation whose list was gone. A node that joined through an older member admitted that certificate.

**Cause.** It asked only the member that it joined through, and only if that could answer.

**Fix.** Until the upgrade is finished, it also asks every upgraded member that is up, before it serves. One that does not answer does not keep it out.

**Cost.** Such a join greets all members, and waits a second for one that is silent. What no upgraded member that is up knows, the node learns only from its own `ca.crl`, as in 0.3.0.

**Test.** `TestANodeThatJoinsThroughAnOlderOneLearnsTheRevocations`.

**In 0.5.0** that test failed once: its older node had become one of 0.4.0, which answers, and had not yet read the list when it was removed. A joining node now asks all members during any unfinished upgrade.
