# `/readyz` did not name the full disk of a node that was catching up

Status: fixed.

**Who found it.** `disk-errors` of `tools/check`, once.

**How it showed.** A node was restarted on a disk with no byte left, amid moves. For 10 s `/readyz` neither passed nor spoke of the disk.

**Cause.** The check does not keep the answer, so this is inferred from the node's log and the code. The node had started and was behind in its ranges. One that gets no closer for 3 s is excused with a warning, and there was none.
Its replicas were being moved away, and each that leaves counts as getting closer. So it went on saying only that it was catching up.

**Fix.** That reason now names a disk that lacks room. The node still fails `/readyz` meanwhile, which is right: the ranges that it is behind in cannot spare another voter.

**Test.** `TestANodeThatIsBehindSaysWhetherItLacksRoom`.
