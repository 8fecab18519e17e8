# `INFO` said that no key has a time to live

**Who found it.** An independent test of default settings.

**How it showed.** `INFO keyspace` always had `expires=0,avg_ttl=0`. An alert or a script that looks there took it for a count.

**Cause.** Nothing counts those keys. The zeros [were put in](redis-cli-modes-fail.md) for tools that want three fields.

**Fix.** They are left out. To count them, each replica would have to read a key's old value at every blind write, or sample it as it does sizes, in a new format.

**Cost.** A tool that insists on three fields finds no database. `redis-cli --stat` needs only `keys`.

**Test.** `TestInfoHasWhatToolsRead`.
