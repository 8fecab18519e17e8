# A running `DELRANGE` or `FLUSHDB` outlived its grant, password or certificate

**How it showed.** An independent test of access rules took a grant away during a `DELRANGE`. That deleted 598,000 more keys in 18 s, one of them written after the grant had gone, and succeeded.
So did `FLUSHDB` (594,000), a removed password (504,000), and a revoked certificate whose connection had been closed (322,000).

**Cause.** A command was judged once, as it was built. That suits one that ends within its 2.5 s, but these go on for as long as pages come, and so does `DBSIZE`.

**Fix.** Every command on a span keeps what let it begin, and is judged by that before each page: the connection is open, the password still has the role, and the grant still covers all
that the command set out to use. A deletion is judged before each commit too. It ends with `UNKNOWN` once keys are gone, since `NOPERM` promises no change.
To go on within a narrowed grant would have ended in a success that had done something other than was asked.
The Go client's `DeleteRange` and scans were never affected: each of their pages is a request, and is judged as one.

**Cost.** A look at the passwords and the grant for each page. The page that is on its way still applies.

**Test.** `TestWorkOnASpanEndsWithItsRight`.
