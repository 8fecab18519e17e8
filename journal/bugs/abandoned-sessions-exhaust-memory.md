# A client that used each session once could take a node past its memory

**How it showed.** A client sent reads through the log, of a key of 256 bytes, each chain in a new session. A node with `--memory 128MiB` reached 272 MiB in 12 s.

**Cause.** The budget for sessions only shortens how long they are kept, to 5 s at least. A read of 20 bytes leaves 312 behind, so what a range can apply in that time is several times the budget.

**Fix.** While a node's sessions take over three times their budget, its leaders refuse as overload what would make them much larger: links behind a chain's head, and a read in the log
or a write that returns a value, unless its session keeps results already. Plain writes are taken as before, at 80 bytes for each new session. The node above reached 130 MiB.

**Cost.** Meanwhile, which is for 5 to 10 s after such a load, a pipeline sends one command on each key at a time, and `GETSET`, `GETDEL` and `GETEX` may get `TRYAGAIN`. That [broke a promise](full-sessions-refuse-getset.md), and most are now paced instead.

**Test.** `TestAbandonedSessionsStayWithinMemory`.
