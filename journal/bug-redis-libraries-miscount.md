# Some Redis libraries lose an increment, or apply it twice

**Open.**

**How it shows.** Two concurrent calls of django-redis's `incr` can add only one. And a command that go-redis or ioredis sends again, after a broken connection, can apply twice.

**Cause.** That `incr` is a Lua script. Drover runs none, so the library falls back on `GET` and `SET`. A library's resend has no ID, so it is a new write, as it is to Redis.

**What was tried.** Recognising that one script was not yet tried. No fix is possible for resends.

**Test.** `TestTheIncrementOfDjangoRedisIsServed`, which is expected to fail. A resend cannot be told from a second command, so no test can ask for that.
