# A pipelined write passes a `DEL` of several keys that gets `TRYAGAIN`

**How it showed.** A tester of the clients sent `DEL a b` and `SET a new` together, while `a` did not exist and the range of `b` had no majority. The replies were `TRYAGAIN` and `OK`. The `DEL`, sent again as the
documents advise, removed the confirmed value.

**Cause.** The part for `a` had been carried out, and had let the key's next command go. But it had changed nothing, so the command as a whole counted as not applied.

**Fix.** Such a command is `UNKNOWN` if the connection has sent another behind it, as it always was when `a` existed.

**Cost.** It is `UNKNOWN` also if the commands behind it are on other keys.

**Test.** `TestADeleteIsNotCalledRefusedOnceACommandHasPassedIt`.

A tester of the fix ran the first case again, and saw the test fail without the fix. That found nothing.
