# A page in reverse names the greatest key that its span could hold

**The problem.** In a trial as a new user, the newest of a million events took 1.6 s to reach. A page in reverse must go to the range that holds the keys just *below* a bound, and every part of the way finds a range by a key that it holds.

| Option | Verdict |
|---|---|
| The client reads each range forwards, and turns it round | Not built. The last key would cost up to 256 MiB |
| A second kind of look-up, for the range before a key | Not built. The router's table, the range map, the lease, the test of the span and the locks would each need it |
| **Name the greatest key below the bound** | Keys have at most 4 KiB, so there is one: the bound less one, filled up with `0xff`. Nothing on the way changes |

The price is 4 KiB in each request. Such a page also goes through the loop, which has the gate, and is not served from the row cache. For splitting by load it counts at the start of its span, or a range could get a bound of 4 KiB.
A page ends above a locked key, as a forward one ends below it. The next page then names that very key, and so waits for it.
