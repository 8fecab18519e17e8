# The `incr` of django-redis lost concurrent increments

**How it showed.** A trial of real Redis clients found it. Two concurrent calls of django-redis's `incr` could add only one.

**Cause.** That `incr` is a Lua script. Drover ran none, and after any error reply the library falls back on `GET` and `SET`.

**Fix.** `EVAL` knows the two forms of that script by their text, apart from white space, and makes each one increment. The usual form leaves a missing key missing, for which there is a new flag, `wire.IfPresent`.
The library would fall back after `TRYAGAIN` and `UNKNOWN` too. So it gets [other replies](script-in-doubt-counts-twice.md) in their place, and the caller gets an exception.
With django-redis 5.2.0, eight threads then got 22,118 different numbers, through an outage of four seconds. The counter was eight higher, for the eight calls that ended as unknown.

**Cost.** The flag is a new format, gated on 0.2.0. Until an upgrade is finished the usual form is refused, but so is the `TTL` with which the fallback begins.
A version of the library with another script would not be recognized. As with Redis, it still falls back on a value or a step that is no 64-bit integer.

A library's own resend can also count twice. That is [another bug](library-resends-a-write.md), and open.

**Test.** `TestTheIncrementOfDjangoRedisIsServed`, `TestAFailedIncrementOfDjangoRedisIsNoOrdinaryError`, and `test_django_cache` in `tools/clients`.

A tester of the fix sent both scripts beside 0.1.0, after going back and after the upgrade, and found nothing wrong. Another paused the majority, and found that [a resend counted twice](script-in-doubt-counts-twice.md).
