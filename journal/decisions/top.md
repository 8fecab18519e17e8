# Naming a hot key

## The problem
An operator could see that a range was hot and would not split, but not which key made it so, nor which application sent the requests.

## Options
| | Cost when nobody looks | Sees | |
|---|---|---|---|
| **Keys: keep the last sample that a busy range takes for splitting** | 256 keys every 2 s for each busy range | Keys with about 2% of a busy range's requests | Kept. Ranges now sample from 256 requests a second, not 2,500, and also when they may not split: those are the ones that stay hot |
| Keys: a sketch of heavy hitters at each port | A hash and a shared counter for every request | Every key | Not built |
| **Credentials: count at the ports, only during the second for which someone asks** | One atomic load for each request | Both ports, exactly | Kept |
| Credentials: carry them to the range's sample | A field in every forwarded request | Only clients of busy ranges | Not built |

None of these costs was measured.

## A fault of the old sample
It took every n-th request. A client that goes round four keys then shows only one of them whenever n is a multiple of four, to splitting as well. The sample still takes one request of each n, but at a place that moves by the golden ratio.
