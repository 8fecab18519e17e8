# Transactions and the new write path, checked from outside

An independent check added three promises (D57 to D59) and the scenario `transactions` to [tools/check](../../tools/check/README.md), from the documents alone.
These are all its runs, as they ended. The seed was 1 and the data in memory. Up to three runs shared four cores of a busy machine.
`5f2532c8` adds `MULTI` and Lua, and was not on the main branch. The Redis half of the scenario, `2bd25c63`, goes with it.

| Program | Run | Result |
|---|---|---|
| `1a3927f5` | `disk-power`, `disk-power-at-birth`, `disk-errors`, `faults-flipped-bit`, `clients-give-up`, `upgrade` from 0.2.0 | Passed, with 2.2 million recorded operations |
| `ebc781fe` | `overload-one-client`, `overload-redis`, `overload-retries` | Passed, with no write in doubt |
| `ebc781fe` | `log-rot` of `tools/blockfault` | Passed. One run says little, since it had failed one in three |
| `ebc781fe` | `drover up`, a split at 1,016 keys, `wait --even` and `Warm`, which had once never returned | It returned 12 times of 12. The cause is still unknown |
| `ebc781fe` | `transactions`, through the Go client | Passed: 1,788 transfers, 8,013 calls on lists, 546 moves. An account was unreadable for at most 1.6 s |
| `5f2532c8` | `redis-multi`, with an unknown command in the transaction | Passed |
| `5f2532c8` | `transactions` with its Redis half, three times, once with `-race` | **Failed by the check's mistakes.** It recorded no time of return for Redis calls. In two runs its client was also from before that commit's change to the encoding of `Commit` |
| `5f2532c8` | The same, with both mended | Passed: 603 transfers, 4,241 calls on lists. At most 2.1 s |
| `5f2532c8`, `-race` | The same, beside the next run | **Failed.** See below |
| `ebc781fe`, `-race` | `disk-power` | Stopped by hand just before its verdict. Its 383,471 operations had no wrong answer, but its gaps between writes were not read |

No node reported a data race.

## The failure under `-race`
- **A node that has just restarted takes an unknown cluster version for an old one.** 1.7 s after all nodes were killed, `EVAL` got `ERR a transaction or a script needs cluster version 0.3.0, and this cluster is at 0.0.0`.
  By the documents, `MSET`, `MGET`, `DEL` and `EXISTS` work key by key in an old cluster, so they may lose their atomicity at that moment. That was not seen.
- A range took no write for 13.8 s, no move ended within its 3 s, and deleting the lists ran out of its minute. Eight nodes with `-race` on four cores are the likely cause, but that was not shown.
  So the lists were not judged, and those left over were reported as values that nobody wrote.

## Not checked
Faults strike while transactions are in flight, but none is aimed at one step of a commit. Clients are closed in mid-call, and not killed.
Transactions met no power cut, upgrade or lost majority, and no `MSET` was sent. The check of lists catches eight planted anomalies in its test. Those of the bank's sum and of locks have not been seen to fail.
