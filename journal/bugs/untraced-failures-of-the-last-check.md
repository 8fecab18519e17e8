# `bench failover` failed requests once all traffic passed through its proxy

**Closed: the load generator was the limit, and not the nodes.**

**How it showed.** [One run](../measurements/one-machine-0.3.0.md) failed 781,294 requests, most with no fault to explain them, and its load was 5.7 s late. We suspected the proxy, which runs in the load's process, or the host.

**Repeated on purpose,** by giving that process one core: `bench failover --short --scale 0.15 --before 15s --load-cores 1`, once, on seven cores of a shared machine.

| | The load's own lateness | Failed |
|---|---|---|
| Before the proxy, with a stop, two kills and a pause | 5.8 ms at p99, before the first of them | None in those four |
| Behind it | 0.7 to 4.8 s, also between faults | 1,291,635, of which the generator dropped 1,257,410 |

The nodes averaged under half a core each, and no answer was wrong. The run now says by itself that its load generator was the limit. Give the load more cores, or lower the rates.
