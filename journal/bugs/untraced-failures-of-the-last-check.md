# A failure of `bench failover` was not traced

Status: open.

[`bench failover`](../measurements/one-machine-0.3.0.md) failed 781,294 requests once all traffic passed through its proxy. That was seen once, and nobody has repeated it. So it has no test that is expected to fail.
