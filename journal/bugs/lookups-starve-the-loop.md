# A flood of lookups starved a node that was short of CPU

**How it showed.** `TestAFloodOfLookupsSilencesNoRange` passed on four idle cores. With half of that, ranges took no write for 6 to 16 s, and nodes said that their loops did not answer.

**Cause.** [The earlier fix](many-clients-collapse.md) gave a lookup no goroutine of its own. But once a node fell behind, each of 900 connections always had input, so all their goroutines could run, and the loop took its turn among them.

**Fix.** Lookups that are answered at once take turns, one at a time on a node. A connection that waits for its turn needs no processor.

| On two crowded cores | Writes of a valid client in 15 s | Longest gap |
|---|---|---|
| Before | 18 | 8.5 s |
| After, two runs | 375 and 227 | 97 and 258 ms |

**Cost.** A node answers such lookups with one core at most, and a connection's other calls wait behind its lookup. The cost to a crowd of new clients was not measured.

**Test.** That one, unchanged. On its own four cores it shows this only if they are slow.
