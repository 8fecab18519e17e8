# Unfinished TLS messages take a node past its memory

**How it showed.** 1,000 read-only connections each sent all but the last byte of a TLS handshake message of 256 KiB. A node of 512 MiB went from 403 to 844.

**Cause.** TLS collects a handshake message at any time, in a buffer that no account sees. Only guests were limited in what they could send it.

**Fix.** A client's connection fails once TLS has read 32 KiB without giving the port a byte. The HTTP port tells the account of every request, and reads a body 8 KiB at a time, so that no proper request comes near that.

**Cost.** An HTTP body of over 32 KiB that no handler reads closes its connection.

**Test.** `TestUnfinishedTLSMessagesStayWithinMemory`, and `TestTheBoundOnTLSClosesNoProperConnection` for the other side.
