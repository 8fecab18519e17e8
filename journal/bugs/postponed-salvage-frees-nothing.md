# A salvage that awaited its turn kept all dead values

Status: fixed.

**Who found it.** A review of [the salvage on a full disk](salvage-waits-for-room.md), which saw that its wait had no bound. No release had it.

**How it showed.** In a test of the engine, and not on real nodes. A node had room to finish its salvage, but never got its turn, as when another node cannot start. It freed no deleted value for as long as that lasted.

**Cause.** The restart waits while any other node is starting, and rewrites of values waited for the restart.

**Fix.** [Rewrites no longer wait for it](cramped-salvage-frees-nothing.md), whether it lacks the room or the turn. The wait itself still has no bound, unlike the scrub's ten minutes.
The scrub's finding is a replica that cannot be read. Here no replica needs the bad block, and a restart beside a node that is down would stop the ranges that they share.

**Cost.** None of its own.

**Test.** `TestDeletesFreeRoomWhileASalvageAwaitsItsTurn`.
