# A transaction's inner steps counted as writes

**How it showed.** To a new user, 2,377 commits a second of four keys showed in `drover status` as 17,324 writes.

**Fix.** A node's meter leaves out what ranges say to each other. A commit's own time includes those steps, so the latencies lose nothing that a client sees.
A range's rate still has them, since the planner balances work by it.

**Cost.** The planner's latencies of a node no longer include the steps that it takes for others' commits. Nodes coordinate about equally many, and the effect on weights was not measured.

**Test.** `TestATransactionCountsAsOneWrite`.
