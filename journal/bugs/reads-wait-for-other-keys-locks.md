# Reads of keys that nobody locked waited for the locks of other keys

**Who found it.** An independent test of the core, with links that delay.

**How it showed.** With round trips of 80 ms, 20 callers locked keys of one range and others read those. A `GET` of any other key there took 316 ms, and not 133. At 400 ms some commands got `TRYAGAIN`.

**Cause.** A read that had waited for a lock went to the head of the queue, to be confirmed by a new heartbeat. [The same was mended for writes](transactions-with-a-ttl-shut-the-queue.md), and reads were left out. Under a lease it costs nothing.

**Fix.** A read keeps its mark. A majority has supported the leader since the read arrived, so the leader's data was the newest at some moment of the read. So was any that it has applied since.

**Cost.** None.

**Test.** `txn_waiting_reads_keep_no_queue_shut`, with a kept bug.
