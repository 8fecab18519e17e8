# A script whose load was in doubt could survive `SCRIPT FLUSH`

Status: fixed.

**Who found it.** It was noted at the end of 0.4.0 in one line, with no account. This is the cause that reading the code gave.

**Cause.** A load's write to the system range can end as unknown, and apply later. A flush deletes the scripts that a scan shows, and the scan could pass that write. No key or value is affected, and `EVALSHA` only ever runs the script of that name.

**Fix.** None of its own. A load, and each later attempt to store its script, now [ends only after its write's deadline](unknown-comes-before-the-deadline.md), and [a scan after that waits for the write](../decisions/reads-after-a-deadline.md).

**What is left,** and stated in the manual. A flush leaves the copies that *other* nodes have in memory, or have yet to store. To reach those it would need every node to answer.

**Test.** `TestAScriptWhoseLoadIsInDoubtCannotOutliveALaterFlush`.
