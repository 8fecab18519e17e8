# The replicas of a range can differ in its own records

Status: open.

At `818902d6`, 2 of about 12,000 new seeds found two checksums at one index. In both, the range came from a split, and its keys and values were equal.

    go test ./internal/testing/sim -run Replay -v -replay SEED

| Seed | What differed |
|---|---|
| 48206771 | The record `e`, and part of the record of progress |
| 48208010 | The record `e`, the range's clock by 0.7 s, and the times of four sessions. One replica had installed a snapshot of the range, and then applied its log from entry 2 |

The cause has not been traced. No client saw a wrong answer before the runs stopped. But replicas whose clocks differ could forget a session or expire a key at different entries, so their data may come to differ.
