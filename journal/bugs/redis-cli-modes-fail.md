# `redis-cli --bigkeys` failed, `--stat` showed no keys, and `--pipe` read some lines differently

**Who found it.** A study that replayed other stores' reports, with 120,000 keys, beside Redis 7.0.15.

| How it showed | Fix |
|---|---|
| `DBSIZE` refused over 100,000 keys, and `--bigkeys` needs it | It counts any number. Each page that arrives gives it a command's time again, unless its client has gone or the node is stopping |
| `--stat` showed 0 keys, and the least integer in four columns. An exporter reported 0 keys | `INFO` has `db0:keys=`, and those four fields |
| A line of 20 KB ended a `--pipe` | A line may have 64 KiB, as in Redis. What exceeds the buffer is reserved as it comes |
| So did `SET protocol HTTP/1.1` | A line is HTTP only if it begins with a method, or with `Host:` |
| `SET k depot="York"` kept its quotes, with no error | A quote may open within a word |

Plain `INFO` does not wait for an estimate, since libraries send it as they connect. It gives the last one, and asks for another at most every 10 s. So a node's first has no keys. `INFO all`, which exporters send, waits for up to half a second.

**What is left.** Tools need `expires` and `avg_ttl` beside `keys`. We count neither, and the manual says that they are always 0.

**Test.** `TestDBSizeCountsForAsLongAsPagesComeAndItsClientWaits`, `TestInfoHasWhatToolsRead` and `TestInlineCommandsAreSplitAsRedisSplitsThem`.
