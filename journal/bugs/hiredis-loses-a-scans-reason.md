# With hiredis, a failed `SCAN` has no reason, and the gate failed

**Who found it.** An independent review, on a machine that had Debian's `python3-hiredis`. redis-py uses that parser whenever it is installed.

**How it showed.** `TestPython` expected `invalid cursor`, and got `Protocol error, got "E" as reply type byte`. The call raises, and the next one is in step, so no answer is wrong.

**Cause.** A scan that could be phpredis's gets [a line without a type](refused-scan-is-no-reply.md). Python's parser quotes the line, and hiredis only its first byte. The test ran with whichever parser the machine had.

**Fix.** CI installs hiredis, and the test names each parser. It also checks the way to an ordinary error, which the manual now gives: redis-py writes `MATCH` before `COUNT`, as phpredis never does.
Versions from 5 on name themselves, and always get one.

**What is not mended.** redis-py 4 with hiredis still sees only `E` or `T` for a scan without `count`. We read phpredis 5.3.7 and looked for a reply that would give it the reason.
phpredis returns `false` at any first byte but `*`, and hiredis raises a server's text only after a first byte `-`. That leaves the reason to travel as data:

| The reason is | phpredis | The others |
|---|---|---|
| The cursor, with a typed error as the one key | Throws | redis-py raises a `ValueError`, which is no `RedisError`. By its source, `redis-cli --scan` prints the error as a key, and exits with 0 |
| Behind an empty page, whose cursor the two spell back differently | Needs a second call | A single call seems to succeed, and the true cursor is lost |

Each trades a missing reason for a wrong answer, so neither was built. An ordinary error for cursors that no node has issued would have passed the old test, and helped nobody whose range is down.

**Test.** `test_failed_scan` in `tools/clients/clients.py`.
