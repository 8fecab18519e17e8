# An idle Go client lost its cluster when its nodes were drained quickly

**How it showed.** An independent test of the operator's tools added three nodes, drained the three old ones 8 s later, and stopped them as soon as `drain --wait` returned.
Of 10 or 12 idle clients, 1 to 4 then failed every call with `cannot reach any node`. With 4 s before the stop, none did.

**Cause.** Every 3 s a client looks up the first 16 ranges, and the answer named only their nodes. A small cluster is drained between two such lookups.

**Fix.** An answer for the start of the keys also names up to 8 members, at random, that are neither dead nor leaving. The format always allowed more nodes than the routes name, so older clients gain too.

**Cost.** Up to 8 addresses in such an answer, and a pass over the member list. A client still cannot learn of nodes if all that it knows stop within 3 s of the first new one's join.

**Test.** `TestAnIdleClientIsToldOfAMemberThatStaysAlthoughItHoldsNothing`.
