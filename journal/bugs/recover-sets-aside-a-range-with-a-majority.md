# `recover` can set aside a range that had a majority

Status: open.

One of 10,000 disasters showed it, and still does at `818902d6`. The range was at the end of a move, and two of its replicas were in doubt. The cause, and whether a write was lost, have not been traced.

    go test ./internal/testing/sim -run Replay -v -disaster -replay 48007587
