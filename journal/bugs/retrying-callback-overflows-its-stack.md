# A callback of `Client.Start` that tried again could overflow its stack

**How it showed.** By reading, and then in a test. A callback called `Start` again on `ErrNotApplied`, as it may. After `Close`, each call went one level deeper, without end.

**Cause.** A call to a client that is closed, or has too many calls, fails before `Start` returns, so the callback ran within itself.

**Fix.** Once 256 callbacks of failed operations are running, the next gets a goroutine of its own. Such a callback still spins, but cannot crash its program.

**Test.** `TestACallbackThatStartsAgainDoesNotGrowItsStack`.
