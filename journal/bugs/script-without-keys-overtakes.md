# A pipelined script that declared no key overtook its neighbours

**How it showed.** An independent check sent random pipelines to a cluster and to Redis. Their scripts wrote a key that they had not declared, and the replies differed within a second.
In the simplest case, `SET a 1` and then `EVAL "return redis.call('INCR', 'a')" 0` gave 1. No release had this bug.

**Cause.** A pipeline is ordered by key, and a script counted as having only those that it declared.

**Fix.** One that declares none counts as having all. The connection's earlier commands finish first, and the later ones wait. Such scripts already took turns with each other.

**Left as it is.** A script that declares some keys is ordered only by those, and Redis too asks that it declare them all. To make every script wait would have the scripts of
lock and rate-limit libraries take turns on a shared connection. Each script is atomic and serializable either way.

**Test.** `TestAScriptThatDeclaresNoKeyKeepsItsPlaceInAPipeline`.
