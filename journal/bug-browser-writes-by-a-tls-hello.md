# A web page could write through the plain Redis port, with a TLS hello

**How it showed.** An independent tester had Chromium visit a site whose TLS session ticket was a line break, `SET k page` and another. The site's name also resolved to a node without `--certs`, and the site stopped listening.
The page's next request took the ticket to the node, and overwrote `k`, three times of three. Redis 7.0.15 carried out nothing.

**Cause.** The node took the hello for lines of commands, refused those that it did not know, and went on. Only HTTP ended the connection.

**Fix.** So does a line that begins with a control character other than a tab or a carriage return. A TLS hello begins with one, as does a STUN request of WebRTC, which was not tried with a browser.

**Cost.** Whoever types such a line loses the connection. No command begins so.

**Test.** `TestABrowsersOtherProtocolsEndTheConnection`. In the tester's case `k` now keeps its value. That tester wrote the fix.
