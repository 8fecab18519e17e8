# With TLS, two nodes that had each started thousands of times could not connect

**How it showed.** An independent tester of [the longer handshake](boots-are-told-too-late.md) killed and started two nodes of three 2,800 times each, with TLS, and then restarted all three.
The two logged "sent too much that is not a request" every second, and `drover wait` succeeded all the same. When the third was killed, no write succeeded. Another restart changed nothing. The build from before that change served from the same directories at once.

**Cause.** A connection counted as a guest's until its history had been judged, and a guest may send 32 KiB through TLS. That is about 2,300 boots. One such node is admitted when its peer dials it, but two refuse each other for ever.

**Fix.** A connection is trusted as a node's once its certificate and its hello have been admitted, before its history is asked for.

**Cost.** A node whose version or history is then refused is not counted against the limit on guests meanwhile.

**Test.** `TestAWholeHistoryPassesThroughTLS`. On those directories, the two nodes now serve without the third.

**Independent test.** The test fails with the fix undone. Two real nodes that had started over 2,800 times each, with the third dead, took a write 3.5 to 3.7 s after their start with TLS, also with large packets or 5% of all packets lost. With the fix undone they took none in 20 s.
