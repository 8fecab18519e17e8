# Other requests than the main job's, beside durable Valkey

    go test ./internal/testing/bench/peak/valkey -run xxx -bench Shapes -benchtime 1x

Three nodes with 64 ranges, or Valkey 9.1's three primaries with two replicas each, shared four cores and a disk with their load, on a crowded machine. A write to Valkey counts once a primary and a replica have synced it.
Six callers each send 256 requests, or 32 scans, or one large value, and wait for all answers. Each cell is one run of 3 s at `d5eac40a`, so trust only differences of a half or more. Errors fail the run, but values are not checked.

**The set-up favours Valkey:** each of its pipelines goes to one primary, where Drover's spread over all ranges, and two thirds of those through the Redis port take a hop. It favours that port too, since nodes on one machine need no voucher.

Cells have thousands of requests a second, and then the servers' CPU for one in µs.

| Request | Go client | With TLS | Redis port | With TLS | Valkey |
|---|---|---|---|---|---|
| Put of 100 bytes | 126; 19 | 128; 19 | 124; 24 | 101; 31 | 193; 9.6 |
| Its get | 398; 1.6 | 411; 2.5 | 415; 6.1 | 387; 6.8 | 1,146; 0.85 |
| Puts of one key for each caller | 233; 7.5 | 248; 8.3 | 172; 13 | 182; 14 | 252; 8.3 |
| Its gets | 574; 0.91 | 689; 0.93 | 1,000; 1.8 | 866; 2.2 | 1,315; 0.77 |
| Scan of 10, with a far end | 127; 8.5 | 129; 9.5 | **9.3; 165** | **8.9; 214** | |
| Compare and set | 112; 22 | 110; 24 | 97; 29 | 100; 30 | 165; 13 |
| Put that expires in 1 s | 115; 21 | 133; 20 | 97; 30 | 98; 29 | 205; 12 |
| New keys of 1 KB | 65; 43 | 68; 44 | 55; 58 | 53; 59 | 63; 31 |
| Put of 1 MiB | 0.16; 19,300 | 0.16; 20,600 | 0.17; 19,700 | 0.14; 21,800 | 0.22; 12,300 |
| Its get | 1.8; 1,120 | 1.3; 1,560 | 1.0; 2,330 | 0.58; 4,090 | 2.8; 550 |

- **A Redis pipeline on one key is faster than one on many,** where the limit is twice as slow. Most expiring keys were overwritten before they expired, so that row says little of the sweep.
- **The worst gap is a pipeline of `RANGE`s whose spans overlap.** Each waits for the one before, since they could read the same key, and so each has its own wake-ups and sends.
  In a later run, on a busier machine, it made 8,100 a second. With ends that kept the spans apart it made 40,000, and the Go client 60,000.
  **It is not mended.** The port could start such scans together, and repeat one whose keys turn out to meet an earlier one's.
- **Next is a get through the Redis port,** at seven times Valkey's CPU and four times the native port's. The Go client does the same routing in its caller's process, where it is not counted.
- Writes to many keys cost 1.4 to 2 times Valkey's CPU through the Go client, and 1.6 to 2.6 times through the Redis port.
