# A script whose outcome was unknown was sent again, and counted twice

**How it showed.** A tester of [the fix for django-redis](redis-libraries-miscount.md) sent one increment by `EVAL` while both followers were paused for 2.5 to 2.8 s. Of nine such calls, three counted twice with no error, and six applied but ended in `TRYAGAIN`.
That was with go-redis's default retries, and with django-redis set to retry after a lost connection. No release had this bug.

**Cause.** The reply was `-LOADING UNKNOWN ...`. From Redis, `LOADING` means that nothing was done, so libraries send the command again.

**Fix.** Other clients get `-TRYAGAIN` and `-UNKNOWN`, as for any command. They are known by the name that they give in `CLIENT SETINFO`, or by a script that does not begin with a line break.
No error is safe for django-redis: redis-py raises each as a `ResponseError`, after which it falls back on `GET` and `SET`, or as a `ConnectionError`, after which it may resend. A closed connection is the second kind.
So it gets the line `UNKNOWN ...` without a type. That raises `InvalidResponse`, after which it does neither. It still gets `-LOADING TRYAGAIN`, which is safe to resend.

**Cost.** That line is not valid RESP. A client that is mistaken for django-redis reports a protocol error, and may drop its connection with whatever else is outstanding there.
django-redis's `IGNORE_EXCEPTIONS` does not hide `InvalidResponse`. Only redis-py 4.3.4, without hiredis, and go-redis were tried.

**Test.** `TestAScriptInDoubtIsNotSentAgain` and `TestOnlyDjangoRedisGetsUnusualErrors`.

**Independent test.** Eighteen callers of django-redis, half of them set to retry, counted on three nodes while two were paused 14 times. Of 18,189 increments that returned, none skipped or repeated a number that the 102 in doubt did not explain. Each of those raised `InvalidResponse`. Both tests fail without the fix. This too was redis-py 4.3.4 without hiredis.
