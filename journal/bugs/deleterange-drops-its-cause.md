# The error of `DeleteRange` was not `ErrClosed` after `Close`

**How it showed.** An independent test of the Go client closed it after the first page of a `DeleteRange`. In 10 calls of 16 the error said that the client was closed, but `errors.Is` did not.

**Cause.** Once some keys are gone, the last page's `ErrNotApplied` must not be passed on. Only the text was kept, so the cause went too.

**Fix.** `DeleteRange` shares the code of `MultiPut`, which keeps `ErrClosed` and the context's errors. It costs nothing.

**Test.** `TestADeleteRangeThatEndsHalfwayKeepsItsCause`.
