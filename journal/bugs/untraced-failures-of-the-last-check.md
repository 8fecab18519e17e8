# Two failures of the last checks were not traced

Status: open.

Each was seen once, and none has a test that is expected to fail.

- In [the independent check](../measurements/final-check-of-0.3.0.md), a range with large values was silent for 6.5 s while clients' connections were reset.
- [`bench failover`](../measurements/one-machine-0.3.0.md) failed 781,294 requests once all traffic passed through its proxy.
