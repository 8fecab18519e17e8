# A node dies of its own log line

**Found by** a study of 0.4.0, which replayed other stores' bug reports.

**How it showed.** Five nodes logged into pipes, whose readers ended. Nothing showed, since a sound node logs nothing. Then one was killed. The other four had something to log, and all died of SIGPIPE: 40 of 40 ranges were down.
SIGHUP ended a node too. And behind a reader that stops reading, whichever goroutine logs waits for good.

**Cause.** The logger wrote straight to standard error, and Go ends a program whose write there meets a closed pipe.

**Options.**
- Ignoring the signals mends only the closed pipe.
- Making the descriptor non-blocking changes it for every process that shares it, and does nothing for a file on a disk that hangs.
- Waiting briefly for each line keeps the last ones before a crash. But a reader that is just slow enough would then pace the node.
- **A queue that never waits.** Chosen.

**Fix.** `drover node` ignores SIGPIPE, SIGHUP and SIGTTOU. Lines pass through a queue of 1 MiB. Those that find it full, or that cannot be written, are counted in `drover_log_lines_lost_total`. A node that ends or restarts itself waits a second for the queue.

**Left.** Go's runtime writes a panic straight to standard error. Behind a full pipe, a node that has panicked therefore hangs until that is read, and is not restarted meanwhile.

**Tests.** `TestANodeServesWhateverBecomesOfItsLog` failed before. See also `TestALogThatNobodyReadsHoldsUpNoWriter`.
