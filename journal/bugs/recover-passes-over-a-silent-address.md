# `recover` passes over a silent address in `--addr`, and brings back old data

**How it showed.** One node was down while two others joined and a key was written again. Then all stopped, and only the first was started. `recover` was given all five addresses, and two nodes as lost.
It exited with 0, and barred the two new nodes, which had neither answered nor been named. The key had its old value, also once they were back.

**Cause.** Silence counted only for the stores that some survivor knew of.

**Fix.** If the system range cannot commit, the survivors' list may be old. The plan, which the command always asks for first, is then refused while a given address is silent and not in that list.

**Cost.** The operator must then take out of `--addr` a machine that left the cluster long ago, or a lost one that is there under another name than it advertised. The message says so.

**Test.** `TestRecoverIsRefusedWhileAGivenAddressIsSilentAndUnknown`.
