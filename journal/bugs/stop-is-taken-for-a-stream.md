# A node that stops gave go-redis refusals that it does not retry

**How it showed.** `drover-lab chaos --seed 1061557 --for 15m` failed after 436 s. As a node set its store aside, go-redis clients that wait for each reply got the bare `TRYAGAIN`, which the library hands to its caller. No answer was wrong.
The run then also said that this node's disk was sound. It was a copy, whose fault the first failure had cut short.

**Cause.** The [fix for streams](go-redis-reorders-a-stream.md) marks a connection whose wait for input ends while a command is unanswered. A stop ends that wait too, with no input.

**Fix.** A read that brings nothing says nothing of the client.

**Cost.** None is known.

**Test.** `TestAStopIsNotTakenForAStream`.

An independent tester paused two of three nodes and stopped the third under 40 waiting go-redis calls, twice. Before the fix 77 of 80 got the bare word, and after it none. Half-closed connections got the full refusal too, while pipelines and streams kept the bare word.
A stream whose commands first overlap after the stop is not seen, since the node reads no more: that is [what is left](go-redis-reorders-a-stream.md) of the other bug.
