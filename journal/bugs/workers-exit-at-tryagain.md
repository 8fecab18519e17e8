# Celery's and RQ's workers exit when their node cannot serve

Status: open.

**Who found it.** An independent test of real job queues.

**How it shows.** After a restart of their node with late peers, both exit with status 1. Celery also did after cuts of 6 and 8 s. Both outlive 15 s without Redis.

**Cause.** They take `TRYAGAIN` and `UNKNOWN` as fatal, and a closed connection or `LOADING` as passing.

**To do.** Answer in one of those ways where nothing of the client's batch has applied. redis-py sends a whole pipeline again after either.

**Test.** `TestAWorkerIsToldToComeBackWhileItsNodeCannotServe` is expected to fail.
