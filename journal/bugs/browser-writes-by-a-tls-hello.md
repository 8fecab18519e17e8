# A web page could write through the plain Redis port, with a TLS hello

**How it showed.** An independent tester had Chromium visit a site whose TLS session ticket was a line break, `SET k page` and another. The site's name also resolved to a node without `--certs`, and the site stopped listening.
The page's next request took the ticket to the node, and overwrote `k`, three times of three. Redis 7.0.15 carried out nothing.

**Cause.** The node took the hello for lines of commands, refused those that it did not know, and went on. Only HTTP ended the connection.

**Fix.** So does a line that begins with a control character other than a tab or a carriage return. A TLS hello begins with one, as does a STUN request of WebRTC, which was not tried with a browser.

**Cost.** Whoever types such a line loses the connection. No command begins so.

**Test.** `TestABrowsersOtherProtocolsEndTheConnection`. In the tester's case `k` now keeps its value. That tester wrote the fix.

**Independent test.** The test fails with the fix undone. An independent tester sent a real node each first byte, and hellos of up to 70,000 bytes in pieces, with a `SET` behind. None applied behind a control character but a tab or a carriage return.
Binary keys and values, `redis-cli --pipe` and the plain lines of `redis-benchmark` still work. No browser was run again.
