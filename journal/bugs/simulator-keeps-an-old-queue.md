# The simulator counted on a node whose messages it still held for 4 s

**Who found it.** The simulator, with seed 72001350 at `50ce3b88`. It was a mistake of the simulator, and not of the product.

**How it showed.** A range that needed n4 had no leader for 4.7 s, and a read missed its 5 s.

**Cause.** One fault made n4 take 122 ms over each message, so that it did not count toward a majority, and its queue grew to 4.1 s. A second, milder fault then replaced that speed.
The check now took n4 for sound, but each new message still waited behind the queue at the old speed. The range had a leader 0.9 s after the first of them arrived.

**Fix.** When a milder fault replaces another, new messages wait for as long as the queue takes at the new speed. The end of a fault already did the like.
The other way was to count a node with a long queue as unsound. That would also have excused queues that the product causes itself.

**Test.** The script `eased_node_keeps_no_old_queue`. The seed passes at its commit if the second fault drops that wait.
