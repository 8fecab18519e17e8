# A node that stops gave go-redis refusals that it does not retry

**How it showed.** `drover-lab chaos --seed 1061557 --for 15m` failed after 436 s. As a node set its store aside, go-redis clients that wait for each reply got the bare `TRYAGAIN`, which the library hands to its caller. No answer was wrong.
The run then also said that this node's disk was sound. It was a copy, whose fault the first failure had cut short.

**Cause.** The [fix for streams](bug-go-redis-reorders-a-stream.md) marks a connection whose wait for input ends while a command is unanswered. A stop ends that wait too, with no input.

**Fix.** A read that brings nothing says nothing of the client.

**Cost.** None is known.

**Test.** `TestAStopIsNotTakenForAStream`.
