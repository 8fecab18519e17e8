# Writes of a Redis pipeline passed earlier ones of their key that got `TRYAGAIN`

**How it showed.** One pipeline sent `SET k 1` to `SET k 3000` while its range had no majority. 1,844 got `TRYAGAIN`, and the 1,156 behind them got `OK`.
A client that sent the refused ones again, as it is told to, ended with an old value. `OK`, `TRYAGAIN`, `OK` also answered three writes when the node had no memory for the second,
and a node that was starting refused a `SET` and applied the `INCR` behind it.

**Cause.** A key queue ends the commands that it has with the one that fails. Those that the node had yet to read were refused only after `UNKNOWN`.
A command that the parser refused had no keys, and one that waited for a starting node's router had no place in a key queue yet.

**Fix.** A write that gets `TRYAGAIN` puts its keys in doubt on its connection, as one that gets `UNKNOWN` does.
- That includes a write which is refused for one of its keys, and one for which there is no memory: the parser shows each argument as it skips it.
- Silence ends a doubt only once the client has been sent every refusal of the key, and not just the first.
- A client that has never been seen to pipeline may repeat a refused write at once. The node [asks the socket](write-passes-a-getset-without-room.md) whether anything had come before the reply left.
- Any number of writes can be refused in a moment, so a connection keeps 32 KiB of keys, and the rest in a Bloom filter of 32 KiB.
- A write that is refused before it is pushed breaks its key queue, and a starting node lets a refusal finish before it starts the next command.

**Cost.** A connection that pipelines must be quiet for 10 ms before a refused key works again; otherwise that takes a second, or 30 s while it is backlogged.
While the filter is in use, scans are refused too, and so is about one other key in 5,000 after 5,000 refusals, and one in 40 after 30,000.
[A command that comes later still](late-command-passes-a-refusal.md) passes.

**Test.** `resp/refused_write_order_test.go`, `TestAWriteEndsWithTheOneBeforeItWhileTheNodeStarts`, and on real processes `TestNoWriteOfAPipelinePassesOneThatGotTryAgain`.

**In 0.3.0** the timers went: see [one final error](../decisions/one-final-error.md).
