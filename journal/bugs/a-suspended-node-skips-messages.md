# A suspended node's subscribers skip messages

Status: fixed.

**Who found it.** An independent test of collections, with a node in a virtual machine.

**How it showed.** After a suspend of 65 s a subscriber never got a message from its start, stayed open, and got the next. After 25 s it was closed, as promised.

**Cause.** The log's end expired after a minute without a message, and the next began a new epoch. A reader trusted a new epoch if it had read within 45 s, by a clock that had stood still.

**Fix.** The end never expires, so numbers never begin again, and a reader needs no clock. Any other end is a gap. While a node of 0.5.0 leads the first range the end still expires, and a new node then closes its subscribers after a quiet minute.

**Test.** `TestAReaderNoticesWhatHasExpiredWithoutAClock`.
