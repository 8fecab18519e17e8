# `MultiPut` does not always wrap its context's error

**How it showed.** A tester of the clients gave a `MultiPut` of 8,000 pairs 30 ms. In 5 to 10 calls of 200, its error was not `context.DeadlineExceeded` to `errors.Is`.

**Cause.** For a call that was partly applied it asked the context, whose timer can fire after the put has noticed the deadline.

**Fix.** It takes the cause from the put that failed, which also keeps `ErrClosed`.

**Cost.** None.

**Test.** `TestMultiPutWrapsWhatEndedIt`.

A tester of the fix read it, and saw the test fail without it. That found nothing.
