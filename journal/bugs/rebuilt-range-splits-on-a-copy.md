# On a copied directory, a range that splits from a rebuilt one never serves

**How it showed.** A tester of [the fix for copies of an only voter](copy-of-a-lone-node-serves.md) moved a survivor's directory with `cp -a`, ran `drover recover`, and split a range at once. The new part refused every call, and after a restart so did all ranges.

**Cause.** A rebuilt replica is not in doubt, but its node is until all its ranges work. The part was opened in doubt like any other replica. As its range's only voter it then waited for the operator, and so kept the node in doubt for good.

**Fix.** A part is not in doubt if it has one replica, and that led the range that split.

**Cost.** None. A node that restarts while `status` still calls it a copy cannot tell its rebuilt ranges from copied ones, and needs `trust-copy` [as any only voter does](copy-of-a-lone-node-serves.md).

**Test.** `TestThePartsOfARangeThatIsRebuiltOnACopyServe`.

A tester recovered three nodes to one, then restarted, split and regrew that under load, with no copy involved. Nothing was lost or silent.
