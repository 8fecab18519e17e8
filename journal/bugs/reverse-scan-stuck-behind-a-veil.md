# A limited client's reverse scan got stuck at a range's start

**Who found it.** An independent test of the fixes to rights, within an hour of [veiled routes](../decisions/veiled-routes.md). No release had it.

**How it showed.** A client had used the grant `p/eu/`. A range split there, and the grant widened to `p/`. Each `ScanReverse` then failed after 4 s with "the key has left r2".
With a grant that never changed, it came in 2 of 5 runs in which ranges split and merged. Nothing was lost or wrong.

**Cause.** The made-up start below a key K was K less one, twelve bytes of `0xff` and a suffix. We took it that no key lies between that and K.
But a reverse scan is routed by just such a key: K less one, and 4 KiB of `0xff`. Once a true range began at K, that key belonged to the range before, while the table found the made-up start.
The client asked about that start, was told of K's range, and so learned nothing. The model had only keys of up to four letters.

With the keys of scans, reverse scans and `DeleteRange`, the model failed on 146 of 300 seeds, and showed two more ways in.
A key that ended in a zero byte, or was nearly 4 KiB long, got a route that began at the key itself. After a split below it, no route could shadow that one.

**Fix.** A made-up start is longer than any request's key, so none lies between it and K, and keys of any length can have one. A key that ends in zeros gets that of the key without them.
No released client limits the length of a start. Nodes take lookups that are 24 bytes longer than before, and cut the key before they ask a peer.

**Not chosen.** A longer pad within the old limit of a lookup would still sort below the reverse scan's key. Another key for reverse scans would help neither released clients, nor users whose keys end in `0xff`.

**Cost.** A route with a made-up start takes 4 KiB, in a lookup, in a refusal and in the client's table. Only limited clients get those: one for each prefix that begins inside a range, and one for each key that they had to ask about twice.

**Tests.** `TestVeiledRoutesLeadToEveryKey`, which passed 20,000 seeds with those keys, and `TestALimitedClientScansBackPastAPrefixThatItOnceHad`, which failed 3 of 3 times before.
The tester's script shows 0 of 30 clients stuck in each of three runs, two of them with the client of 0.5.0.
