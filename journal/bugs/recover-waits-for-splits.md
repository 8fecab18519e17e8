# `recover` took 12 minutes while working ranges split

**How it showed.** Five nodes lost two, and a client went on writing to a range that still worked, which split every second or two. `recover --yes` took 12 minutes, with the dead keys down throughout.

**Cause.** The probes end after ten passes without progress. `diagnosis.learn` took every range that it had not yet seen working for progress, also a part that had just split from a working one.

**Fix.** There is progress only if the dead keys have changed, or a snapshot has been arriving for two passes for a range that does not work. A new part has committed a probe by then.

**Test.** `TestRecoverEndsWhileWorkingRangesSplit`, and `TestOnlyNewsOfDeadKeysIsProgress`.
