# An independent check of everyday use

A model that had not written the code used `3fdec324` from its documents, and then read the source and mended what it had found. Nobody else has checked those fixes.
Up to twelve nodes and their clients shared two cores of a busy machine, mostly with their files in memory. Apart from two killed nodes there were no faults.

## What held
| What | Result |
|---|---|
| Random pipelines with `MULTI`, `WATCH`, scripts that declare their keys, `RENAME`, `RANGE` in both directions and `DELRANGE`, beside Redis 7.0.15 | None of 102,104 replies differed. After the fixes, none of 39,566 |
| Meanwhile, a bank of 400 accounts, through `Commit`, `Transact` and `ReadTogether` | 38,481 transfers without an error, and no wrong sum |
| Meanwhile, about 700 ranges split and merged, keys expired, replicas went from 3 to 5 and back, and a node was drained and taken back | `verify` found all 2,079 replicas alike |
| Six backups among all that, each restored into one node | Each had the right sum |
| A copy of 3,226 binary keys from Redis, of up to 4 KiB and with values of up to 1 MiB | All values equal, and no time to live shorter than promised |
| Empty, largest and malformed transactions in Go; some 40 mistyped commands | Refused or carried out as documented |
| The example program and the command of 0.2.0 | Work |
| The manual's first cluster, its Go example, use from another module, and its certificates, on loopback | Work as written. systemd and containers were not tried |
| `top` and the dashboard in Chromium, with hot keys that hold markup, escapes and 4,000 bytes | All stay text |
| 10,000 random Lua programs after the fixes, many with over 256 constants | None differs. They avoid [the known differences](../bugs/lua-tables-with-far-keys.md) |

## What did not
| Finding | Outcome |
|---|---|
| [A pipelined script without keys overtook other commands](../bugs/script-without-keys-overtakes.md) | Mended. One that declares only some of its keys still can, as the manual says |
| [Lua's tables with far keys](../bugs/lua-tables-with-far-keys.md), `pairs` and `math.mod` gave wrong answers | Mended |
| To build the largest transaction by a loop of `Then` took two minutes | Mended: each call had copied all earlier operations |
| [Commands of 16 MiB fail on small nodes](../bugs/largest-commands-run-out-of-time.md) | Rarer, and still open |
| [Overlapping `RANGE`s took turns](../decisions/overlapping-ranges.md) | Mended |
| The dashboard showed a key with a right-to-left override back to front, and `top` showed the empty key as nothing | Mended. The second has no test |
| `WithTTL` on an `Increment` was refused with a dump of a struct | Mended |
| `top` named none of six keys that each had 400 `GET`s a second, sent 20 to a pipeline. Sent singly, it named all | Stated in the manual. Not traced |
| `restore --from` with `REDIS://`, `valkey://` or no scheme, and `rediss://` to a plain port, get errors that do not name the mistake | Left |

## Merges and expiry
Five groups of about 30 ranges were made nearly empty at once, on four nodes.

| Their keys | They had merged after |
|---|---|
| Expired | 2 minutes |
| Had a time to live of 35 days, and were deleted or overwritten without one | 12 to 13 minutes |
| Had none, and were deleted, but the ranges had split from one with such keys | 12 to 13 minutes |
| Still have that time to live | They had not, and nothing moved for their sake |

The wait is for the sweep by which a range that has been quiet for ten minutes learns that it has no deadlines left. So expiry costs spare ranges, and nothing else that we saw.
