# `GETSET` can be refused because sessions take too much memory (open)

**How it shows.** While a node's sessions take over 3/32 of its `--memory`, a `GETSET`, `GETDEL`, `GETEX` or `SET` with `GET` gets `TRYAGAIN`, for up to 10 s after the load has gone.
So can a read behind a write of its key, and with it the writes behind that read. docs/guarantees.md says that a new write is never turned away for this.

**Cause.** It is how [abandoned sessions](bug-abandoned-sessions-exhaust-memory.md) are kept from exhausting a node, which was worse. Such a write of 25 bytes can leave its session 256 to keep for 5 s.

**What is left to try.** To take the write and not keep its value would lose that value if the answer were lost, which is worse than a refusal. The results could be kept on disk alone, where the sessions' records
have them already. A retry would then have to read its answer from there. That has not been tried.

**Test.** `TestNoWriteIsRefusedBecauseSessionsTakeTooMuchMemory`, which is expected to fail.
