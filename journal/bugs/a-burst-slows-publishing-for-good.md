# One burst leaves publishing 40 times slower

Status: fixed.

**Who found it.** An independent test at the limits.

**How it showed.** After 300 MB were published in 5 s, `PUBLISH` fell from 18,291 a second to 444, and was still so 80 s later.

**Cause.** The first range split amid the log. Its end stayed on the left and all new entries went right, so each message was a transaction over two ranges, one at a time.

**Fix.** A program that would write an entry beyond the end's range first writes a *jump* there, to an epoch that sorts just before the split. That also heals a cluster that 0.5.0 has split.
The other way, never to split among messages, needs a bound on the log's bytes, and heals nothing. A split by load no longer looks within the log, and one by size spares the keys that change with every entry.
The same burst now gave 14,279 a second before and 17,859 after, on three cores of a crowded machine.

**Test.** `TestAfterASplitTheLogGoesOnBesideItsEnd`.
