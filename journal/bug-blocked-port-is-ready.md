# A node whose port is blocked passes `/readyz`

**Still open.**

**How it showed.** A node to whose `--listen` port nothing can connect, while its own connections pass, stays ready. It still routes Redis commands, but native clients cannot reach it.

**Cause.** Readiness asks whether the node reaches others, and not whether it can be reached.

**What was tried.** Nothing yet. A node could have its peers dial it now and then. That would show only what they reach, and not what clients do. And a node that is not ready refuses Redis commands, which this one can serve.

**Test.** `TestANodeThatNobodyCanDialIsNotReady`, which is expected to fail.
